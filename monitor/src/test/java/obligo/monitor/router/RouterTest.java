package obligo.monitor.router;

import static obligo.monitor.plan.SamplePlans.capture;
import static obligo.monitor.plan.SamplePlans.captures;
import static obligo.monitor.router.RoutedCluster.SETTLERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import obligo.engine.Tuning;
import obligo.engine.Tuning.Choice;
import obligo.model.Event;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.SamplePlans;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Template;
import obligo.monitor.router.CheckedRun.Asked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the watermarks that a router has merged tell an asker, under a {@link CheckedRun}. */
class RouterTest {
  private static final int KEYS = 12;
  private static final int EPOCHS = 120;
  private static final int SEEDS = 25;

  /** One key in four shares a fingerprint of this length with any other. */
  private static final int FEW_BITS = 2;

  @ParameterizedTest
  @CsvSource({
    "0, NEVER, false",
    "2, NEVER, false",
    "2, ALWAYS, false",
    "0, NEVER, true",
    "2, NEVER, true",
    "2, ALWAYS, true",
    "-1, ALWAYS, false",
    "-1, ALWAYS, true",
    "-1, WHEN_CHEAPER, true",
    "2, WHEN_CHEAPER, true",
    "5, ALWAYS, true"
  })
  void silenceIsClaimedOnlyWhereThereIsNoMatch(int bits, Choice rendezvous, boolean restarts) {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      var run = new CheckedRun("seed " + seed, bits, rendezvous);
      for (int epoch = 0; epoch < EPOCHS; epoch++) {
        for (int node = 0; node < SETTLERS; node++) {
          run.cluster.journal(node).epochs.add(someCaptures(random));
          changeFaults(run.cluster.journal(node), random);
          if (restarts && random.nextInt(40) == 0) {
            run.cluster.restart(node);
          }
        }
        if (epoch < EPOCHS - 12 && random.nextInt(3) > 0) {
          askSomething(run, epoch, random);
        }
        run.pass(1);
      }
      for (int node = 0; node < SETTLERS; node++) {
        run.cluster.journal(node).heal();
      }
      run.pass(80);

      assertThat(run.open).as("unanswered, with seed %d", seed).isEmpty();
    }
  }

  @Test
  void anObligationThatGoesAgainAfterAFalseMatchIsNotCoveredBeforeItsAnswer() {
    long rival = rivalOf(0);
    var run = new CheckedRun("false match", FEW_BITS, Choice.NEVER);
    List<List<Event>> epochs = run.cluster.journal(0).epochs;
    Asked asked = run.ask(0, captures(0, 10, 0, false), 0, NodeSet.of(0));
    for (int epoch = 0; epoch <= 10; epoch++) {
      epochs.add(epoch == 5 ? List.of(capture(rival, 1), capture(0, 1)) : List.of());
      run.pass(1);
    }
    run.pass(10);

    assertThat(run.cluster.falseMatches()).isEqualTo(1);
    assertThat(asked.heard(0, 0, 5)).isEqualTo(1);
    assertThat(run.open).isEmpty();
  }

  @Test
  void aRendezvousAnswersAFingerprintThatMeetsItsOwnKeyWithoutARepeat() {
    var run = new CheckedRun("true match", 20, Choice.ALWAYS);
    List<List<Event>> epochs = run.cluster.journal(0).epochs;
    // The first obligation opens the rendezvous, and the hub then says that it takes fingerprints.
    run.ask(1, captures(0, 20, 0, false), 0, NodeSet.of(0));
    for (int epoch = 0; epoch <= 20; epoch++) {
      epochs.add(List.of());
      run.pass(1);
    }
    Asked asked = run.ask(0, captures(0, 0, 0, false), 21, NodeSet.of(0));
    epochs.add(List.of(capture(0, 1)));
    run.pass(10);

    assertThat(asked.heard(0, 0, 21)).isEqualTo(1);
    assertThat(asked.needsWholeKey()).isFalse();
  }

  /** The node goes on answering the false match until it hears that this is cancelled. */
  @Test
  void theLastAnswerAfterAFalseMatchEndsNoOtherObligation() {
    long other = 1;
    while ((SamplePlans.keyHigh(other) ^ SamplePlans.keyHigh(0)) >= 0) {
      other++;
    }
    var run = new CheckedRun("superseded", FEW_BITS, Choice.NEVER);
    RoutedCluster.Journal journal = run.cluster.journal(0);
    Asked oldest = run.ask(other, captures(0, 2, 0, false), 0, NodeSet.of(0));
    run.pass(10);
    var firstTwo = new Selector(SamplePlans.CAPTURES, 0, 2, 2, 0, true);
    run.ask(0, new Template(1, List.of(firstTwo), 0, false), 0, NodeSet.of(0));
    run.pass(10);

    journal.isCutOff = true;
    for (int epoch = 0; epoch < 2; epoch++) {
      journal.epochs.add(List.of(capture(rivalOf(0), 1)));
      run.pass(4);
    }
    journal.heal();
    run.pass(10);
    journal.epochs.add(List.of(capture(other, 1)));
    run.cluster.restart(0);
    run.pass(20);

    assertThat(oldest.heard(0, 0, 2)).isEqualTo(1);
    assertThat(run.open).isEmpty();
  }

  @Test
  void aDeferredObligationIsNotCoveredByWhatItsNodeHadReachedBeforeItRestarted() {
    var run = new CheckedRun("deferred", Tuning.WHOLE_KEYS, Choice.NEVER);
    RoutedCluster.Journal journal = run.cluster.journal(0);
    for (int epoch = 0; epoch < 50; epoch++) {
      journal.epochs.add(epoch == 30 ? List.of(capture(0, 1)) : List.of());
    }
    run.pass(6);
    journal.hasSlowDisk = true;
    Asked asked = run.ask(0, captures(0, 40, 0, false), 0, NodeSet.of(0));
    run.pass(10);
    assertThat(asked.isDeferred()).isTrue();

    journal.hasSlowDisk = false;
    journal.stallsAt = 10;
    run.cluster.restart(0);
    run.pass(10);
    journal.heal();
    run.pass(20);

    assertThat(asked.heard(0, 0, 30)).isEqualTo(1);
    assertThat(run.open).isEmpty();
  }

  /** The asker may have forgotten it, and would then take the answer for a malformed message. */
  @Test
  void aClosingRendezvousDoesNotGiveBackWhatWatermarksHaveEnded() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      var run = new CheckedRun("seed " + seed, Tuning.WHOLE_KEYS, Choice.WHEN_CHEAPER);
      // The asker and the hub then tidy their tables at different times.
      run.pass(random.nextInt(20));
      run.cluster.restart(RoutedCluster.ASKER);
      run.pass(random.nextInt(20));
      run.cluster.journal(2).stallsAt = 1;
      for (int epoch = 0; epoch < 40; epoch++) {
        for (int node = 0; node < SETTLERS; node++) {
          run.cluster.journal(node).epochs.add(Collections.nCopies(500, capture(KEYS, 1)));
        }
        for (int key = epoch == 0 ? 0 : random.nextInt(KEYS); key < KEYS; key++) {
          NodeSet nodes = epoch == 0 ? NodeSet.of(0, 1, 2) : NodeSet.of(0, 1);
          run.ask(key, captures(0, 0, 0, true), epoch, nodes);
        }
        run.pass(1);
      }
      run.cluster.journal(2).heal();
      run.pass(20);
      assertThat(run.open).as("unanswered, with seed %d", seed).isEmpty();
    }
  }

  /** A change of rules opens a new rendezvous, and a member may then be replaying its journal. */
  @ParameterizedTest
  @CsvSource({"0", "2"})
  void aFeedThatBeginsWhileItsNodeCatchesUpIsNotCoveredByTheOldWatermark(int bits) {
    for (int seed = 0; seed < 4 * SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      var run = new CheckedRun("seed " + seed, bits, Choice.ALWAYS);
      for (int node = 0; node < SETTLERS; node++) {
        for (int epoch = 0; epoch < 50; epoch++) {
          run.cluster.journal(node).epochs.add(someCaptures(random));
        }
        run.ask(0, captures(0, 0, 0, false), 49, NodeSet.of(node));
      }
      run.pass(12);
      run.cluster.journal(0).stallsAt = 40L + random.nextInt(10);
      run.cluster.restart(0);
      run.pass(random.nextInt(8));
      for (int key = 0; key < KEYS; key++) {
        long last = random.nextInt(5);
        run.ask(
            key,
            captures(-3, last, random.nextBoolean() ? 0 : last, true),
            45,
            NodeSet.of(0, 1, 2));
      }
      run.pass(10);
      run.cluster.journal(0).heal();
      run.pass(20);
      assertThat(run.open).as("unanswered, with seed %d", seed).isEmpty();
    }
  }

  private static List<Event> someCaptures(SplittableRandom random) {
    return Stream.generate(() -> random.nextInt(KEYS))
        .map(key -> capture(key, amountOf(key)))
        .limit(random.nextInt(3))
        .toList();
  }

  private static long amountOf(long key) {
    return 100 + key;
  }

  private static void changeFaults(RoutedCluster.Journal journal, SplittableRandom random) {
    switch (random.nextInt(24)) {
      case 0 -> journal.stallsAt = journal.next();
      case 1 -> journal.hasSlowDisk = true;
      case 2 -> journal.isCutOff = true;
      case 3, 4, 5, 6, 7, 8 -> journal.heal();
      default -> {}
    }
  }

  /** Windows reach into the past and the future, and are due at their start or at their end. */
  private static void askSomething(CheckedRun run, long epoch, SplittableRandom random) {
    long first = random.nextBoolean() ? 0 : -30;
    long last = random.nextInt(10);
    NodeSet nodes =
        random.nextBoolean() ? NodeSet.of(random.nextInt(SETTLERS)) : NodeSet.of(0, 1, 2);
    Template template =
        captures(first, last, random.nextBoolean() ? 0 : last, nodes.size() > 1, epoch % 3 == 0);
    run.ask(random.nextInt(KEYS), template, Math.max(0, epoch - random.nextInt(4)), nodes);
  }

  /** Another key with the same short fingerprint. */
  private static long rivalOf(long key) {
    long rival = key + 1;
    while (Long.numberOfLeadingZeros(SamplePlans.keyHigh(key) ^ SamplePlans.keyHigh(rival))
        < FEW_BITS) {
      rival++;
    }
    return rival;
  }
}
