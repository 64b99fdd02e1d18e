package obligo.engine.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.engine.settler.SettlerLimits;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.planner.Lookup;
import obligo.planner.Plan;
import obligo.planner.Values;
import obligo.protocol.Obligations;
import org.junit.jupiter.api.Test;

/**
 * Settlers and a router answer random batches while nodes lag, restart, trim their journals and run
 * out of credit and room. {@code -Dcoverage.seeds=N} runs more cases.
 */
class CoverageInvariantTest {
  private static final int FIRST_OF_A_STATE = 8;
  private static final int[] ODD = {1, 3};
  private static final int[] ALL = {0, 1, 2, 3};
  private static final Plan PLAN =
      Plan.of(
          Rules.compile(
              """
              event hold(id: int, amount: int)
              event capture(id: int, amount: int)
              event release(id: int, amount: int)
              state held(id) from hold to release
              rule r1 on h: hold at all expect eventually[0,5] release(id == h.id) at all
              rule r2 on h: hold at all expect count[-4,5](release(id == h.id) at all) <= 3
              rule r3 on h: hold at all expect nodes(release(id == h.id) at all) >= 2
              rule r4 on h: hold at all expect once[0,5] capture(id == h.id, amount > h.amount) at all
              rule r5 on h: hold at all expect always[0,5] capture(id == h.id, amount < 3) at all
              rule r6 on h: hold at all expect nodes(capture(id == h.id, amount > 1) at all) >= 2
              rule r7 on h: hold at all expect sum[0,5](amount of capture(id == h.id) at all) < 9
              rule r8 on h: hold at all expect count[0,5](hold(id == h.id, after h) at all) <= 3
              rule r9 on h: hold at all expect always[0,5] held(id == h.id) at all
              rule r10 on h: hold at all expect held(id == h.id) at all
              rule r11 on h: hold at all
                expect some[0,5] c: capture(id == h.id) at all then c.amount + c.id > h.amount
              """,
              new Topology(List.of("a", "b", "c", "d"), Map.of())));

  @Test
  void answersHoldAllThatTheyCoverAndComeWhenDue() {
    runCases(Lookup::isDueAtEnd);
  }

  /** So it is for a row that is shared with a reader who needs each epoch's silence. */
  @Test
  void theyAlsoDoIfNoCountMayWaitForTheEndOfItsWindow() {
    runCases(_ -> false);
  }

  /**
   * Few obligations ask about a state whose keys keep changing, so members are asked about those.
   */
  @Test
  void theyAlsoDoIfAFeedNamesBusyKeys() {
    int seeds = Integer.getInteger("coverage.seeds", 100) / 2;
    long withNames =
        IntStream.range(0, seeds)
            .parallel()
            .filter(seed -> run(seed, Lookup::isDueAtEnd, true))
            .count();
    assertThat(withNames).as("cases that had such a feed").isGreaterThan(seeds / 4);
  }

  private static void runCases(Predicate<Lookup> dueAtEnd) {
    int seeds = Integer.getInteger("coverage.seeds", 100);
    long withFeeds =
        IntStream.range(0, seeds).parallel().filter(seed -> run(seed, dueAtEnd, false)).count();
    assertThat(withFeeds).as("cases that had a rendezvous").isGreaterThan(seeds / 4);
  }

  private static boolean run(int seed, Predicate<Lookup> dueAtEnd, boolean isBusy) {
    try {
      return new Case(seed, dueAtEnd, isBusy).run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed, e);
    }
  }

  private static final class Case {
    private final Predicate<Lookup> dueAtEnd;
    private final SplittableRandom random;
    private final int epochs;
    private final boolean hasPast;
    private final int keys;
    private final boolean isBusy;
    private final List<TraceJournal> journals;
    private final TestCluster cluster;
    private final Router router;

    /** With the way to cancel each. */
    private final Map<CheckedBatch, Runnable> open = new LinkedHashMap<>();

    private long nowMs;
    private long lowWatermark;

    Case(int seed, Predicate<Lookup> dueAtEnd, boolean isBusy) {
      this.isBusy = isBusy;
      this.dueAtEnd = dueAtEnd;
      random = new SplittableRandom(seed);
      // Only a long case makes an index or a rendezvous forget by age.
      epochs = isBusy ? 200 : seed % 10 == 0 ? 1300 : 80;
      hasPast = random.nextInt(4) == 0;
      keys = isBusy ? 48 : 1 + random.nextInt(random.nextBoolean() ? 6 : 200);
      journals = Stream.generate(this::trace).limit(4).toList();
      // These follow from the seed alone, so that they change no other draw.
      long stateBytes = seed % 3 == 0 ? 1 << 26 : 100L << (seed % 7);
      long diskBytes = seed % 4 < 2 ? Long.MAX_VALUE : seed % 4 == 2 ? 0 : 5_000;
      SettlerLimits usual = SettlerLimits.USUAL;
      var ofSettlers =
          new SettlerLimits(room(), usual.roomBytes(), stateBytes, usual.matches(), usual.tests());
      cluster = new TestCluster(PLAN, journals, hasPast ? 9 : 0, ofSettlers, diskBytes);
      int partitions = random.nextBoolean() ? 1 : 1 + random.nextInt(3);
      int partition = random.nextInt(partitions);
      var limits = new HubLimits(room(), HubLimits.USUAL.batchBytes());
      router = new Router(cluster, partition, partitions, () -> limits);
      router.addPlan(PLAN);
    }

    private long room() {
      return random.nextBoolean() ? 1 << 26 : 1L << random.nextInt(18);
    }

    private TraceJournal trace() {
      List<Batch> trace = new ArrayList<>();
      int rarity = 4 << random.nextInt(8);
      for (long epoch = 0;
          epoch < epochs - random.nextInt(20);
          epoch = trace.getLast().through() + 1) {
        List<Event> events =
            Stream.generate(() -> event(random.nextInt(3)))
                .limit(random.nextInt(isBusy ? 150 : 6))
                .toList();
        Batch.End end = random.nextInt(rarity) == 0 ? Batch.End.GAP : Batch.End.SEAL;
        long through = epoch + (random.nextInt(10) == 0 ? random.nextInt(8) : 0);
        trace.add(new Batch(epoch, 0, events, end, through, random.nextInt(rarity) == 0, false));
      }
      return new TraceJournal(trace);
    }

    private Event event(int type) {
      return new Event(type, new long[] {random.nextInt(keys), random.nextInt(5)}, Event.NO_TEXTS);
    }

    /** True if a rendezvous was opened. */
    boolean run() {
      boolean fed = false;
      int[] lags = random.ints(4, -40, 30).map(lag -> Math.max(0, lag)).toArray();
      for (long present = 0; present < epochs + 40; present++) {
        for (int node = 0; node < lags.length; node++) {
          while (!journals.get(node).closed()
              && journals.get(node).next() <= present - lags[node]) {
            journals.get(node).saveNext();
          }
        }
        ask(present);
        for (int act = 0; act < 12; act++) {
          act(cluster.nodes.get(random.nextInt(4)), present);
        }
        if (random.nextInt(15) == 0) {
          settle();
          open.keySet().forEach(CheckedBatch::requireUpToDate);
        }
        fed |= isBusy ? cluster.namesBusyKeys() : cluster.openFeeds() > 0;
      }
      settle();
      assertThat(open).as("batches without a last answer").isEmpty();
      return fed;
    }

    private int[] place() {
      return random.nextInt(4) == 0
          ? new int[] {random.nextInt(4)}
          : random.nextInt(4) == 0 ? ODD : ALL;
    }

    private void ask(long present) {
      int[] nodes = place();
      boolean isMixed = random.nextInt(3) == 0;
      var batch =
          new CheckedBatch(isMixed ? new Obligations() : new Obligations(nodes), journals, hasPast);
      long epoch = Math.max(0, present - (random.nextInt(8) == 0 ? random.nextInt(epochs / 2) : 0));
      int firstRule = isBusy ? FIRST_OF_A_STATE : random.nextInt(PLAN.rules().size());
      int rules = isBusy ? 2 : 1 + random.nextInt(4);
      for (int left = 1 + random.nextInt(isBusy ? 12 : 30); left > 0; left--) {
        Lookup lookup =
            PLAN.rule((firstRule + random.nextInt(rules)) % PLAN.rules().size())
                .lookups()
                .getFirst();
        Event trigger = event(0);
        long from = Math.max(lowWatermark, epoch + random.nextInt(-6, 4));
        long to =
            epochs < 100 && random.nextInt(100) == 0 ? Epochs.FOREVER : from + random.nextInt(12);
        Values arguments = lookup.arguments(trigger, random.nextInt(4), epoch, random.nextInt(4));
        batch.add(
            isMixed ? place() : nodes,
            lookup.query(),
            lookup.need(),
            trigger.words()[0],
            arguments,
            from,
            to);
        batch.obligations.setDueAtEnd(batch.obligations.size() - 1, dueAtEnd.test(lookup));
      }
      if (nodes.length == 1 && !isMixed) {
        open.put(batch, cluster.ask(nodes[0], batch.obligations, batch)::cancel);
      } else {
        var reply = new TestCluster.TestReply(batch::answered);
        router.accept(batch.obligations, -1, reply);
        open.put(batch, reply::cancel);
      }
    }

    private void act(TestCluster.Node node, long present) {
      open.keySet().removeIf(CheckedBatch::hasEnded);
      switch (random.nextInt(150)) {
        case 0 -> node.restart();
        case 1, 2 -> node.hasCredit = !node.hasCredit;
        case 3, 4 -> {
          long unasked = Math.max(lowWatermark, present - epochs / 2);
          lowWatermark =
              open.keySet().stream()
                  .mapToLong(batch -> batch.obligations.firstEpoch())
                  .reduce(unasked, Math::min);
          node.checkpointAndTrim(lowWatermark);
        }
        case 5 ->
            open.entrySet().stream()
                .findFirst()
                .ifPresent(
                    oldest -> {
                      oldest.getValue().run();
                      open.remove(oldest.getKey());
                    });
        case 6, 7, 8, 9, 10, 11, 12, 13, 14, 15 -> node.learnRules();
        default -> {
          var _ = node.settler.step(1 << random.nextInt(10));
          var _ = node.deliver(random.nextInt(40));
          nowMs += random.nextInt(17);
          var _ = router.step(nowMs, 1 << random.nextInt(10));
        }
      }
    }

    /** Goes on for just as long as somebody says that work is left. */
    private void settle() {
      for (var node : cluster.nodes) {
        node.hasCredit = true;
        node.learnRules();
      }
      nowMs = cluster.settle(router, nowMs, Long.MAX_VALUE - 1);
      open.keySet().removeIf(CheckedBatch::hasEnded);
    }
  }
}
