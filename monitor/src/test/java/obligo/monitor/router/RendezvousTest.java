package obligo.monitor.router;

import static obligo.monitor.plan.SamplePlans.CAPTURES;
import static obligo.monitor.plan.SamplePlans.REFUNDS;
import static obligo.monitor.router.RoutedCluster.NODES;
import static obligo.monitor.router.RoutedCluster.SETTLERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import obligo.engine.Tuning.Choice;
import obligo.model.Event;
import obligo.monitor.Budget;
import obligo.monitor.obligation.Feed;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.SamplePlans;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Template;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two hubs join two indexes for nodes that both feed and ask, under a {@link CheckedRun}. The rates
 * change, so that a rendezvous opens and closes, and nodes and hubs fail meanwhile. {@code -Dseeds}
 * and {@code -DfirstSeed} vary it.
 */
class RendezvousTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 12);
  private static final int HUBS = 2;
  private static final int KEYS = 40;
  private static final int EPOCHS = 160;
  private static final int LONGEST_REACH = 20;
  private static final List<Index> INDEXES = List.of(CAPTURES, REFUNDS);
  private static final List<NodeSet> GROUPS =
      List.of(NodeSet.of(0, 1, 2), NodeSet.of(0, 1), NodeSet.of(1, 2));

  @ParameterizedTest
  @CsvSource({"-1, ALWAYS", "3, ALWAYS", "-1, WHEN_CHEAPER", "3, WHEN_CHEAPER", "0, WHEN_CHEAPER"})
  void eachMatchComesOnceAndBeforeItsWatermark(int bits, Choice rendezvous) {
    check(bits, rendezvous, Budget.DEFAULT, 4, 1, SEEDS);
  }

  /** With no work to spare, a router copies no obligation that a search of the past can serve. */
  @ParameterizedTest
  @CsvSource({
    "-1, ALWAYS, 10000000",
    "3, ALWAYS, 10000000",
    "-1, ALWAYS, 20000",
    "-1, WHEN_CHEAPER, 200000",
    "-1, NEVER, 200000"
  })
  void lateObligationsAreAnsweredAsExactly(int bits, Choice rendezvous, long heapBytes) {
    check(bits, rendezvous, new Budget(heapBytes, 100, 800, 1), EPOCHS, 1, SEEDS / 3);
  }

  /** Faults last for seconds, so that routers go on without the members that are silent. */
  @ParameterizedTest
  @CsvSource({"-1, ALWAYS, 10000000", "3, ALWAYS, 20000", "-1, NEVER, 200000"})
  void soTheyAreWhileMembersAreAway(int bits, Choice rendezvous, long heapBytes) {
    check(bits, rendezvous, new Budget(heapBytes, 100, 800, 1), EPOCHS, 8, SEEDS / 3);
  }

  private static void check(
      int bits, Choice rendezvous, Budget hubBudget, int mostLag, int faultLength, int seeds) {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + seeds; seed++) {
      var run = new CheckedRun("seed " + seed, bits, rendezvous, HUBS, hubBudget);
      try {
        new Scenario(run, new SplittableRandom(seed), mostLag, faultLength).play();
      } catch (RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + e, e);
      }
      assertThat(run.open.size()).as("unanswered, with seed %d", seed).isZero();
    }
  }

  private record Scenario(CheckedRun run, SplittableRandom random, int mostLag, int faultLength) {
    void play() {
      int mostAsks = 0;
      int noise = 0;
      int healsOneIn = faultLength * (2 + random.nextInt(12));
      for (int epoch = 0; epoch < EPOCHS; epoch++) {
        if (epoch == 0 || random.nextInt(20) == 0) {
          mostAsks = random.nextBoolean() ? 4 : 100;
          noise = random.nextInt(3) == 0 ? 400 : 0;
        }
        for (int node = 0; node < SETTLERS; node++) {
          run.cluster.journal(node).epochs.add(someEvents(noise));
        }
        for (int left = random.nextInt(mostAsks);
            epoch < EPOCHS - LONGEST_REACH && left > 0;
            left--) {
          askSomething(epoch);
        }
        changeFaults(healsOneIn);
        run.pass(1);
      }
      for (int node = 0; node < NODES; node++) {
        run.cluster.journal(node).heal();
      }
      run.pass(120);
    }

    /** Noise is of a key that nobody asks about, and makes a feed cost more than it saves. */
    private List<Event> someEvents(int noise) {
      List<Event> events = new ArrayList<>();
      for (Index index : INDEXES) {
        events.addAll(Collections.nCopies(noise, SamplePlans.event(index, KEYS, 1)));
        for (int left = random.nextInt(5); left > 0; left--) {
          events.add(SamplePlans.event(index, random.nextInt(KEYS), random.nextInt(1_000)));
        }
      }
      return events;
    }

    private void changeFaults(int healsOneIn) {
      for (int node = 0; node < NODES; node++) {
        RoutedCluster.Journal journal = run.cluster.journal(node);
        switch (random.nextInt(80)) {
          case 0, 1 -> journal.stallsAt = Math.max(0, journal.next() - random.nextInt(8));
          case 2 -> journal.hasSlowDisk = true;
          case 3, 4 -> journal.isCutOff = true;
          case 5 -> restart(node);
          default -> {
            if (random.nextInt(healsOneIn) == 0) {
              journal.heal();
            }
          }
        }
      }
      if (random.nextInt(60) == 0) {
        run.cluster.restartHub(random.nextInt(HUBS));
      }
      if (!run.open.isEmpty() && random.nextBoolean()) {
        run.open.remove(random.nextInt(run.open.size())).cancel();
      }
    }

    private void restart(int node) {
      run.cluster.restart(node);
      run.open.removeIf(each -> each.asker() == node);
    }

    /** A third are about a key of the asker's own epoch, as those of a trigger are. */
    private void askSomething(int epoch) {
      int asker = random.nextInt(NODES);
      long key = random.nextInt(KEYS);
      if (asker < SETTLERS && random.nextInt(3) == 0) {
        List<Event> own = run.cluster.journal(asker).epochs.getLast();
        key = own.isEmpty() || own.getLast().words()[0] == KEYS ? key : own.getLast().words()[0];
      }
      int partition =
          random.nextInt(8) == 0
              ? random.nextInt(HUBS)
              : Feed.Terms.partitionOf(SamplePlans.keyLow(key), HUBS);
      NodeSet nodes =
          random.nextBoolean()
              ? NodeSet.of(random.nextInt(SETTLERS))
              : GROUPS.get(random.nextInt(GROUPS.size()));
      long anchor = Math.max(0, epoch - random.nextInt(mostLag));
      int span = random.nextInt(6) == 0 ? random.nextInt(8) : 0;
      run.ask(run.new Asked(asker, partition, key, someTemplate(nodes), anchor, span, nodes));
    }

    private Template someTemplate(NodeSet nodes) {
      List<Selector> selectors = new ArrayList<>();
      int indexes = 1 + random.nextInt(3);
      for (int i = 0; i < INDEXES.size(); i++) {
        if ((indexes >> i & 1) == 1) {
          long first = random.nextInt(8) == 0 ? -25 : 3L * random.nextInt(-1, 2);
          long last = Math.max(0, first) + 4L * random.nextInt(3);
          selectors.add(new Selector(INDEXES.get(i), first, last, 0, random.nextInt(2), true));
        }
      }
      long due = random.nextBoolean() ? 0 : selectors.getFirst().last();
      return new Template(1, selectors, due, nodes.size() > 1);
    }
  }
}
