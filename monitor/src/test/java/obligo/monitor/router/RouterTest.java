package obligo.monitor.router;

import static obligo.monitor.plan.SamplePlans.capture;
import static obligo.monitor.plan.SamplePlans.captures;
import static obligo.monitor.router.RoutedCluster.SETTLERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import obligo.model.Event;
import obligo.monitor.Tuning;
import obligo.monitor.Tuning.Choice;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.OutgoingObligation;
import obligo.monitor.obligation.Status;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.SamplePlans;
import obligo.monitor.plan.Template;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What the watermarks that a router has merged tell an asker, against the nodes' journals. After
 * every step, each obligation must have had exactly the matches of the epochs that it is through.
 */
class RouterTest {
  private static final int STEPS_AN_EPOCH = Tuning.DEFAULT.epochMs() / RoutedCluster.STEP_MS;
  private static final int KEYS = 12;
  private static final int EPOCHS = 120;
  private static final int SEEDS = 25;

  /** One key in four shares a fingerprint of this length with any other. */
  private static final int FEW_BITS = 2;

  private static final class Asked extends OutgoingObligation {
    final long key;
    final long first;
    final int[][] heard = new int[SETTLERS][EPOCHS];

    final RoutedCluster cluster;

    Asked(RoutedCluster cluster, long key, Template template, long anchor, NodeSet nodes) {
      super(template, anchor, 0, 0, nodes);
      this.cluster = cluster;
      this.key = key;
      first = from();
      setKey(SamplePlans.keyHigh(key), SamplePlans.keyLow(key));
    }

    @Override
    protected void onMatches(Matches matches) {
      for (int i = 0; i < matches.size(); i++) {
        heard[matches.node(i)][(int) matches.epoch(i)] += matches.amount(i);
        if (template().rowWidth() > 0) {
          assertThat(matches.rows()[matches.rowAt(i)]).isEqualTo(amountOf(key));
        }
      }
    }

    @Override
    protected void onStatus(Status status) {}

    /** The router has given it back. As an owner does, it keeps only what it is through. */
    @Override
    public void onLost() {
      for (int[] ofNode : heard) {
        Arrays.fill(ofNode, (int) Math.min(from(), EPOCHS), EPOCHS, 0);
      }
      cluster.ask(this);
    }
  }

  /** A cluster, all that has been asked of it, and the check of every step. */
  private static final class Run {
    final String name;
    final RoutedCluster cluster;
    final List<Asked> open = new ArrayList<>();

    /**
     * The settlers keep few epochs in memory, so that obligations about older ones are deferred.
     */
    Run(String name, int fingerprintBits, Choice rendezvous) {
      this.name = name;
      cluster =
          new RoutedCluster(
              new Tuning(100, 100, true, fingerprintBits, rendezvous, Choice.NEVER, 1_000, 4, 300));
    }

    Asked ask(long key, Template template, long anchor, NodeSet nodes) {
      var asked = new Asked(cluster, key, template, anchor, nodes);
      open.add(asked);
      cluster.ask(asked);
      return asked;
    }

    void pass(int epochs) {
      for (int step = 0; step < epochs * STEPS_AN_EPOCH; step++) {
        cluster.step();
        open.forEach(each -> each.nodes().stream().forEach(node -> check(each, node)));
        open.removeIf(Asked::finishIfAnswered);
      }
    }

    private void check(Asked asked, int node) {
      List<List<Event>> epochs = cluster.journal(node).epochs;
      long through = Math.min(asked.through(node), asked.last());
      if (through >= Math.max(asked.first, epochs.size())) {
        fail("%s: node %d is said to be through %d, which it has not ended", name, node, through);
      }
      for (int epoch = (int) asked.first;
          epoch <= Math.min(asked.last(), epochs.size() - 1);
          epoch++) {
        int saved = 0;
        for (Event event : epochs.get(epoch)) {
          saved += event.words()[0] == asked.key ? 1 : 0;
        }
        int heard = asked.heard[node][epoch];
        if (heard > saved || (heard < saved && epoch <= through)) {
          fail(
              "%s: key %d at node %d is through %d, with %d of the %d matches of epoch %d",
              name, asked.key, node, through, heard, saved, epoch);
        }
      }
    }
  }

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
      var run = new Run("seed " + seed, bits, rendezvous);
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
        heal(run.cluster.journal(node));
      }
      run.pass(80);

      assertThat(run.open).as("unanswered, with seed %d", seed).isEmpty();
    }
  }

  @Test
  void anObligationThatGoesAgainAfterAFalseMatchIsNotCoveredBeforeItsAnswer() {
    long rival = rivalOf(0);
    var run = new Run("false match", FEW_BITS, Choice.NEVER);
    List<List<Event>> epochs = run.cluster.journal(0).epochs;
    Asked asked = run.ask(0, captures(0, 10, 0, false), 0, NodeSet.of(0));
    for (int epoch = 0; epoch <= 10; epoch++) {
      epochs.add(epoch == 5 ? List.of(capture(rival, 1), capture(0, 1)) : List.of());
      run.pass(1);
    }
    run.pass(10);

    assertThat(run.cluster.falseMatches()).isEqualTo(1);
    assertThat(asked.heard[0][5]).isEqualTo(1);
    assertThat(run.open).isEmpty();
  }

  @Test
  void aDeferredObligationIsNotCoveredByWhatItsNodeHadReachedBeforeItRestarted() {
    var run = new Run("deferred", Tuning.WHOLE_KEYS, Choice.NEVER);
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
    heal(journal);
    run.pass(20);

    assertThat(asked.heard[0][30]).isEqualTo(1);
    assertThat(run.open).isEmpty();
  }

  /** The asker may have forgotten it, and would then take the answer for a malformed message. */
  @Test
  void aClosingRendezvousDoesNotGiveBackWhatWatermarksHaveEnded() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      var run = new Run("seed " + seed, Tuning.WHOLE_KEYS, Choice.WHEN_CHEAPER);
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
      heal(run.cluster.journal(2));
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
      var run = new Run("seed " + seed, bits, Choice.ALWAYS);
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
      heal(run.cluster.journal(0));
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
      case 3, 4, 5, 6, 7, 8 -> heal(journal);
      default -> {}
    }
  }

  private static void heal(RoutedCluster.Journal journal) {
    journal.stallsAt = Long.MAX_VALUE;
    journal.hasSlowDisk = false;
    journal.isCutOff = false;
  }

  /** Windows reach into the past and the future, and are due at their start or at their end. */
  private static void askSomething(Run run, long epoch, SplittableRandom random) {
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
