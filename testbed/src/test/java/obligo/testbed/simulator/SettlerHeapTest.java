package obligo.testbed.simulator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Monitor;
import obligo.engine.Tuning;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy node whose past is asked about, and whose monitor has a few MiB. */
class SettlerHeapTest {
  private static final int BUDGET_BYTES = 4 << 20;
  private static final long HEAP_BYTES = 3L * BUDGET_BYTES;
  private static final long TINY_HEAP_BYTES = 1 << 20;
  private static final List<String> FIELDS = List.of("a", "b", "c", "d", "e", "f");
  private static final String FIELD_LIST =
      FIELDS.stream().map(field -> field + ": int").collect(joining(", "));
  private static final String EVENTS =
      "event req(%s) event ack(%s)\n".formatted(FIELD_LIST, FIELD_LIST);
  private static final Topology TOPOLOGY = new Topology(List.of("asker", "busy"), Map.of());
  private static final int ASKER = 0;
  private static final int BUSY = 1;
  private static final int HUB = 2;
  private static final int REQ = 0;
  private static final int ACK = 1;
  private static final Event CANARY = new Event(REQ, new long[] {2, 0, 0, 0, 0, 0}, Event.NO_TEXTS);
  private static final int WEIGH_EVERY_MS = 25;

  private final List<Verdict> verdicts = new ArrayList<>();
  private final Map<Integer, List<Verdict>> byRule = new HashMap<>();
  private Capacity busyCapacity = Capacity.UNLIMITED;

  @Test
  void manyIndexesOfOneEventTypeShareOneRoom() {
    int indexes = (1 << FIELDS.size()) - 1;
    VirtualCluster cluster =
        start(
            IntStream.rangeClosed(1, indexes)
                .mapToObj(
                    subset ->
                        "rule r%d on r: req at asker expect once[3,3] ack(%s) at busy"
                            .formatted(subset, sameFields(subset)))
                .collect(joining("\n")));
    int acks = 3_000;
    for (int epoch = 0; epoch < 8; epoch++) {
      long first = (long) acks * epoch;
      save(cluster, epoch, epoch < 3 ? 0 : 1, _ -> event(0, first - 3L * acks), ASKER);
      save(cluster, epoch, acks, i -> event(1, first + i), BUSY);
      cluster.runFor(Ledger.EPOCH_MS);
    }
    cluster.runFor(10_000);

    assertThat(verdicts).hasSize(5 * indexes).containsOnly(Verdict.MET);
    // What was last read from the journal is kept for a while, beside the histories.
    assertThat(weigh(cluster, BUSY)).isLessThan(3L * BUDGET_BYTES);
  }

  /** Only the very first ack has the highest b, and the other rules share the obligation. */
  @ParameterizedTest
  @ValueSource(strings = {"asker", "busy"})
  void instancesWhoseMatchesCannotFitGetTheirVerdicts(String owner) {
    VirtualCluster cluster =
        start(
            """
            rule lately on r: req at OWNER expect once[0,1] ack(a == r.a) at busy
            rule first on r: req at OWNER expect once[0,900] ack(a == r.a, b > r.b) at busy
            rule none on r: req at OWNER expect once[0,900] ack(a == r.a, b > r.c) at busy
            rule all on r: req at OWNER expect count[-900,0](ack(a == r.a, b <= r.b) at all) == 599999
            """
                .replace("OWNER", owner));
    int epochs = 300;
    for (int epoch = 0; epoch < epochs; epoch++) {
      long first = 2_000L * epoch;
      List<Event> acks = events(2_000, i -> keyed(ACK, -first - i));
      List<Event> requests = epoch == epochs - 1 ? List.of(keyed(REQ, -1)) : List.of();
      boolean isLocal = owner.equals("busy");
      cluster.save(ASKER, Batch.sealed(epoch, isLocal ? List.of() : requests));
      cluster.save(BUSY, Batch.sealed(epoch, isLocal ? concat(acks, requests) : acks));
      cluster.runFor(Ledger.EPOCH_MS);
    }

    assertThat(heaviestUntilAllIsDecided(cluster, 4)).isLessThan(HEAP_BYTES / 2);
    assertThat(byRule)
        .isEqualTo(
            Map.of(
                0, List.of(Verdict.MET),
                1, List.of(Verdict.MET),
                2, List.of(Verdict.BROKEN),
                3, List.of(Verdict.MET)));
    Monitor monitor = cluster.leader(owner.equals("busy") ? BUSY : ASKER).orElseThrow().monitor();
    assertThat(monitor.status().costly()).isEmpty();
    assertThat(monitor.status().openInstances()).isZero();
  }

  /** Each past would fit by itself. Every second request is for more than any ack has. */
  @Test
  void manyRequestsAboutOneKeysPastShareOneRoom() {
    VirtualCluster cluster =
        start("rule r on r: req at asker expect once[0,9000] ack(a == r.a, b > r.b) at busy");
    askLate(cluster, 1_000, 6, 200, i -> keyed(REQ, i % 2 - 1));

    assertThat(heaviestUntilAllIsDecided(cluster, 200)).isLessThan(HEAP_BYTES / 2);
    assertThat(verdicts).filteredOn(Verdict.MET::equals).hasSize(100);
    assertThat(verdicts).filteredOn(Verdict.BROKEN::equals).hasSize(100);
  }

  /** With no fields to test, these matches take room for each epoch. */
  @Test
  void manyCountsOfOneKeysLongPastShareOneRoom() {
    VirtualCluster cluster =
        start("rule r on r: req at asker expect count[-9000,0](ack(a == r.a) at busy) > 4000");
    askLate(cluster, 4_000, 1, 400, _ -> keyed(REQ, 0));

    assertThat(heaviestUntilAllIsDecided(cluster, 400)).isLessThan(HEAP_BYTES / 2);
    assertThat(verdicts).containsOnly(Verdict.MET);
  }

  @Test
  void aHubDoesNotPileUpCountsForAnOwnerThatHasPaused() {
    VirtualCluster cluster =
        start("rule r on r: req at asker expect count[-9000,0](ack(a == r.a) at busy) > 4000");
    askLate(cluster, 4_000, 1, 400, _ -> keyed(REQ, 0));
    while (verdicts.isEmpty()) {
      cluster.runFor(1);
    }
    cluster.leader(ASKER).orElseThrow().pause(25_000);

    assertThat(heaviestUntilAllIsDecided(cluster, 400)).isLessThan(HEAP_BYTES / 2);
    assertThat(verdicts).containsOnly(Verdict.MET);
  }

  /** After 23 s a direct stream to the paused owner has no credit left. */
  @ParameterizedTest
  @ValueSource(ints = {5_000, 23_000})
  void countsForAnOwnerThatHasPausedHoldUpNobodyElse(int pausedMs) {

    VirtualCluster cluster =
        start(
            """
            rule many on r: req at asker expect count[-9000,0](ack(a == r.a) at busy) > 4000
            rule one on r: req at busy expect count[-9000,0](ack(a == r.a) at busy) > 4000
            """);
    askLate(cluster, 4_000, 1, 400, _ -> keyed(REQ, 0));
    cluster.runFor(150);
    cluster.leader(ASKER).orElseThrow().pause(40_000);
    cluster.runFor(pausedMs);
    save(cluster, cluster.journal(BUSY).position().epoch(), 1, _ -> keyed(REQ, 0), BUSY);
    cluster.runFor(2_000);
    assertThat(byRule.get(1)).containsExactly(Verdict.MET);

    cluster.runFor(200_000);
    assertThat(byRule.get(0)).hasSize(400).containsOnly(Verdict.MET);
  }

  /** The requests are too many to test each new ack for, and only the last ack is high enough. */
  @Test
  void testingAHotKeyMakesOnlyItsOwnRuleLateAndThatIsNamed() {
    busyCapacity = Capacity.ONE_CORE;
    VirtualCluster cluster =
        start(
            """
            rule canary on r: req(a == 2) at asker expect once[0,1] ack(c == r.c) at busy
            rule hot on r: req(a == 1) at asker expect eventually[0,900] ack(a == r.a, b > r.b) at busy
            """);
    int epochs = 80;
    int requests = 1_500;
    Set<String> named = new HashSet<>();
    for (int epoch = 0; epoch < epochs; epoch++) {
      long b = epoch == epochs - 1 ? requests : 0;
      save(cluster, epoch, 2_000, i -> keyed(ACK, i == 0 ? b : -i), BUSY);
      if (epoch == 20) {
        save(cluster, 0, requests, i -> keyed(REQ, i), ASKER);
        IntStream.rangeClosed(1, epoch).forEach(it -> save(cluster, it, 0, _ -> CANARY, ASKER));
      } else if (epoch > 20) {
        save(cluster, epoch, 1, _ -> CANARY, ASKER);
        assertThat(byRule.getOrDefault(0, List.of())).hasSizeGreaterThan(epoch - 21 - 8);
      }
      cluster.runFor(Ledger.EPOCH_MS);
      named.addAll(cluster.leader(ASKER).orElseThrow().monitor().status().costly().keySet());
    }
    cluster.runFor(200_000);

    assertThat(named).containsExactly("hot");
    assertThat(verdicts).hasSize(requests + epochs - 21).containsOnly(Verdict.MET);
  }

  @Test
  void aRuleOfOnEpochReadsAHotKeysPastAfterAFailover() {
    VirtualCluster cluster =
        start("rule r on epoch expect once[0,900] ack(a == 1, b > -1) at busy");
    int epochs = 300;
    for (int epoch = 0; epoch < epochs; epoch++) {
      long first = 2_000L * epoch;
      save(cluster, epoch, 0, _ -> keyed(REQ, 0), ASKER);
      save(cluster, epoch, 2_000, i -> keyed(ACK, -first - i), BUSY);
      if (epoch == epochs - 10) {
        cluster.lead(new Address(HUB, 1), 2);
      }
      cluster.runFor(Ledger.EPOCH_MS);
    }

    assertThat(heaviestUntilAllIsDecided(cluster, epochs)).isLessThan(HEAP_BYTES / 2);
    assertThat(verdicts).containsOnly(Verdict.MET);
  }

  @Test
  void anInstanceWhoseEventsTheSettlerTestsEndsWithItsRule() {
    String other = "rule other on r: req at s expect once[0,1] ack(k == r.k) at s\n";
    var cluster =
        new SmallCluster(
            List.of("a", "s"),
            other
                + "rule past on r: req at a expect count[-900,900](ack(k == r.k, n > r.n) at s) > 0",
            Budget.forHeap(HEAP_BYTES));
    for (int epoch = 0; epoch < 100; epoch++) {
      cluster.seal(1, SmallCluster.events(ACK, 2_000, _ -> 1));
      cluster.idle(1, 0);
    }
    cluster.seal(0, SmallCluster.events(REQ, 1, _ -> 1));
    cluster.idle(20, 0, 1);
    assertThat(cluster.monitor(0).status().openInstances()).isOne();

    cluster.change(other, "past");
    cluster.idle(60, 0, 1);
    assertThat(cluster.verdictsOf("past")).containsExactly(Verdict.UNDECIDED);
    assertThat(cluster.monitor(0).status().costly()).isEmpty();
    assertThat(cluster.monitor(0).status().openInstances()).isZero();
  }

  /** The rule travels whole, so its settler judges it. */
  @Test
  void theCountsOfOneObligationStayWithinTheHeap() {
    int heap = 1 << 20;
    var cluster =
        new SmallCluster(
            List.of("a", "s"),
            "rule long on r: req at a expect count[-90000,0](ack(k == r.k) at s) > 60000",
            Budget.forHeap(heap));
    for (int epoch = 0; epoch < 80_000; epoch++) {
      cluster.seal(0, List.of());
      cluster.seal(1, SmallCluster.events(ACK, 1, _ -> 1));
    }
    cluster.virtual.runFor(10_000);
    long before = Scales.bytesReachedFrom(cluster.monitor(1));
    cluster.seal(0, SmallCluster.events(REQ, 1, _ -> 1));
    cluster.seal(1, List.of());

    for (int ms = 0; ms < 5_000 && cluster.verdictsOf("long").isEmpty(); ms++) {
      cluster.virtual.runFor(1);
      assertThat(Scales.bytesReachedFrom(cluster.monitor(1)) - before).isLessThan(heap);
    }
    assertThat(cluster.verdictsOf("long")).containsExactly(Verdict.MET);
  }

  @Test
  void aSettlerAndAHubPassTheCountsOfOneObligationOnInSlices() {
    SmallCluster cluster = askAboutALongDensePast();
    long most = 2 << 20; // The counts take more than that.
    long[] before = {weigh(cluster.virtual, BUSY), weigh(cluster.virtual, HUB)};

    for (int ms = 0; ms < 20_000 && cluster.verdictsOf("long").isEmpty(); ms += 5) {
      cluster.virtual.runFor(5);
      assertThat(weigh(cluster.virtual, BUSY) - before[0]).isLessThan(most);
      assertThat(weigh(cluster.virtual, HUB) - before[1]).isLessThan(most);
    }
    assertThat(cluster.verdictsOf("long")).containsExactly(Verdict.MET);
  }

  @Test
  void slicesAreCountedOnceThoughTheSettlersSuccessorSendsThemAgain() {
    SmallCluster cluster = askAboutALongDensePast();
    long withASlice = weigh(cluster.virtual, ASKER) + 100_000;
    for (int ms = 0; ms < 20_000 && weigh(cluster.virtual, ASKER) < withASlice; ms += 5) {
      cluster.virtual.runFor(5);
    }
    assertThat(cluster.verdictsOf("long")).isEmpty();

    cluster.failOver(BUSY, Budget.forHeap(TINY_HEAP_BYTES));
    cluster.virtual.runFor(20_000);

    assertThat(cluster.verdictsOf("long")).containsExactly(Verdict.MET);
  }

  /** The asker has room for all the counts, or it would ask for a slice of them at a time. */
  private static SmallCluster askAboutALongDensePast() {
    var cluster =
        new SmallCluster(
            List.of("a", "s"),
            "rule long on r: req at a expect count[-150000,0](ack(k == r.k) at all) == 140000",
            Budget.forHeap(TINY_HEAP_BYTES));
    cluster.failOver(ASKER, Budget.forHeap(256 << 20));
    for (int epoch = 0; epoch < 140_000; epoch++) {
      cluster.seal(ASKER, List.of());
      cluster.seal(BUSY, SmallCluster.events(ACK, 1, _ -> 1));
    }
    cluster.virtual.runFor(10_000);
    cluster.seal(ASKER, SmallCluster.events(REQ, 1, _ -> 1));
    cluster.seal(BUSY, List.of());
    return cluster;
  }

  /** After a past of acks, the asker sends all its requests at once, too far apart to share. */
  private static void askLate(
      VirtualCluster cluster, int past, int acks, int requests, LongFunction<Event> request) {
    int apart = 5;
    for (int epoch = 0; epoch < past + apart * requests; epoch++) {
      long first = (long) acks * epoch;
      save(cluster, epoch, acks, i -> keyed(ACK, -first - i), BUSY);
    }
    cluster.runFor(1_000);
    for (int epoch = 0; epoch < past + apart * requests; epoch++) {
      int number = (epoch - past) / apart;
      int count = epoch >= past && epoch % apart == 0 ? 1 : 0;
      save(cluster, epoch, count, _ -> request.apply(number), ASKER);
    }
  }

  /** The most that any monitor holds meanwhile. */
  private long heaviestUntilAllIsDecided(VirtualCluster cluster, int instances) {
    long heaviest = 0;
    for (int ms = 0; ms < 120_000 && verdicts.size() < instances; ms += WEIGH_EVERY_MS) {
      cluster.runFor(WEIGH_EVERY_MS);
      for (int participant : List.of(ASKER, BUSY, HUB)) {
        heaviest = Math.max(heaviest, weigh(cluster, participant));
      }
    }
    assertThat(verdicts).hasSize(instances);
    return heaviest;
  }

  /** An event whose key a is 1, and whose c is 0. */
  private static Event keyed(int type, long b) {
    return new Event(type, new long[] {1, b, 0, 0, 0, 0}, Event.NO_TEXTS);
  }

  private static List<Event> events(int count, LongFunction<Event> event) {
    return LongStream.range(0, count).mapToObj(event).toList();
  }

  private static List<Event> concat(List<Event> some, List<Event> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }

  private static String sameFields(int subset) {
    return IntStream.range(0, FIELDS.size())
        .filter(field -> (subset >> field & 1) != 0)
        .mapToObj(field -> FIELDS.get(field) + " == r." + FIELDS.get(field))
        .collect(joining(", "));
  }

  private static Event event(int type, long value) {
    long[] words = new long[FIELDS.size()];
    Arrays.fill(words, value);
    return new Event(type, words, Event.NO_TEXTS);
  }

  private static void save(
      VirtualCluster cluster, long epoch, int count, LongFunction<Event> event, int node) {
    cluster.save(node, Batch.sealed(epoch, events(count, event)));
  }

  private static long weigh(VirtualCluster cluster, int node) {
    return Scales.bytesReachedFrom(cluster.leader(node).orElseThrow().monitor());
  }

  private VirtualCluster start(String rules) {
    Tuning usual = Tuning.DEFAULT;
    var tuning = new Tuning(usual.epochMs(), usual.fingerprintBits(), usual.checkpointEpochs());
    var plan =
        new VirtualCluster.Plan(
            Rules.compile(EVENTS + rules, TOPOLOGY),
            new Layout(List.of(0, 0), 1),
            tuning,
            0,
            false);
    var conditions =
        new Conditions() {
          @Override
          public Capacity capacityOf(Address seat) {
            return seat.participant() == BUSY ? busyCapacity : Capacity.UNLIMITED;
          }

          @Override
          public Budget budget() {
            return Budget.forHeap(HEAP_BYTES);
          }
        };
    var cluster =
        new VirtualCluster(
            plan,
            new VirtualTime(),
            conditions,
            (rule, _, _, _, verdict, _) -> {
              verdicts.add(verdict);
              byRule.computeIfAbsent(rule, _ -> new ArrayList<>()).add(verdict);
            });
    cluster.start();
    return cluster;
  }
}
