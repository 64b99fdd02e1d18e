package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.backtest.Completion;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualMonitor;
import obligo.backtest.VirtualTime;
import obligo.engine.MonitorStatus;
import obligo.engine.NodeMonitor;
import obligo.engine.Tuning;
import obligo.engine.catchup.CatchUpLimits;
import obligo.engine.durable.owner.StoredSearch;
import obligo.engine.durable.rows.Durability;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.golden.KnownBug;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.protocol.Lasting;
import obligo.state.Keys;
import obligo.state.MemoryStateStore;
import obligo.state.Row;
import obligo.state.StateStore;
import obligo.state.Table;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Knowledge;
import obligo.testbed.oracle.Oracle;
import obligo.testbed.oracle.Trace;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Instances go to the store at an age of three epochs, so most of each window is read from there.
 */
class DurablePathTest {
  private static final int NODES = 3;
  private static final int EPOCHS = 200;
  private static final int HOLD = 0;
  private static final int CAPTURE = 1;
  private static final int REFUND = 2;
  private static final int NOTE = 3;
  private static final String EVENTS =
      """
      event hold(id: int, amount: int)
      event capture(id: int, amount: int)
      event refund(id: int, amount: int)
      """;
  private static final String LONG_RULES =
      """
      rule captured on h: hold at all expect eventually[0,70] capture(id == h.id) at b
      rule some_day on h: hold at a expect eventually capture(id == h.id, amount > h.amount) at all
      rule kept on h: hold at b expect always not refund(id == h.id) at here
      rule once on h: hold at c expect (not once[1,20] hold(id == h.id) at here)
        and (always[0,30] not refund(id == h.id) at a) and (eventually[10,60] capture(id == h.id) at b)
      rule slow on h: hold at a expect always[0,80] count[0,20](capture(amount == h.amount) at all) <= 17
      rule each on h: hold at b expect always[0,90] (capture() at c implies eventually[0,12] refund() at a)
      state paid(id) from capture to refund
      rule unpaid on h: hold at a expect always[15,50] not paid(id == h.id) at b
      rule later on h: hold at c expect paid(id == h.id) at a implies eventually[0,60] nodes(paid(id == h.id) at all) >= 2
      rule steady on h: hold at b expect always[0,90] eventually[0,20] not paid(id == h.id) at c
      """;

  private static final String LOOK_BACKS =
      """
      rule new on h: hold at all expect not once[1,150] hold(id == h.id) at here
      rule few on h: hold at a expect count[-90,0](capture(id == h.id, amount >= h.amount) at b) <= 1
      rule early on h: hold at b expect (once[40,80] refund(id == h.id) at all)
        or (eventually[0,40] capture(id == h.id) at c)
      """;

  private static final String GROUPS =
      """
  rule any on h: hold at all expect eventually[0,70] capture(id == h.id) at all
  rule larger on h: hold at a expect eventually capture(id == h.id, amount > h.amount) at all
  rule twice on h: hold at b expect count[-5,60](refund(id == h.id) at all) <= 2
  state paid(id) from capture to refund
  rule spread on h: hold at c expect always[5,60] nodes(paid(id == h.id) at all) <= 2
  rule together on h: hold at a expect eventually[0,50] nodes(refund(amount == h.amount) at all) >= 2
  """;

  private static final String STEPS =
      """
  rule chain on h: hold at a expect some[0,70] c: capture(id == h.id) at b
    then eventually[0,25] refund(id == c.id + c.amount) at c
  rule all_of on h: hold at b expect every[0,90] c: capture(id == h.id) at all
    then not once[0,6] refund(id == c.id + 1) at all
  rule three on h: hold at c expect some c: capture(id == h.id) at a
    then some[-3,20] r: refund(id == c.id + c.amount) at b then eventually hold(id == r.id + 2) at a
  state paid(id) from capture to refund
  rule steady on h: hold at a expect always[0,80] every[0,0] c: capture(amount == h.amount) at c
    then eventually[0,9] (refund(id == c.id + 1) at b or not paid(id == c.id) at a or h.id > 8)
  """;

  private static final String BUSY_KEYS =
      """
  rule counted on h: hold at all expect count[-20,70](capture() at all) <= 70 + h.id
  rule summed on h: hold at all expect sum[0,90](id of capture() at all) <= 40 * h.id + sum[-30,20](id of capture() at all)
  rule largest on h: hold at a expect max[5,80](id of refund(amount == h.amount, id != h.id) at all) < 24
  rule varied on h: hold at b expect distinct[0,60](id of refund() at c) <= h.id
  state paid(amount) from capture to refund
  rule calm on h: hold at all expect always[0,60] eventually[0,25] nodes(paid(amount == h.amount) at all) <= 1
  """;

  private static final String GLOBAL =
      """
  rule never on epoch expect always not refund(id == 99) at all
  rule often on epoch expect count[0,120](capture(amount == 1) at all) >= 60
  rule answered on epoch expect always[0,150] (hold(id == 3) at a implies eventually[0,90] refund(id == 3) at b)
  state paid(id) from capture to refund
  rule spread on epoch expect eventually[0,130] nodes(paid(id == 4) at all) >= 3
  """;

  private static final String GLOBAL_STEPS =
      """
  rule total on epoch expect sum[0,120](id of capture() at all) >= 1450
  rule followed on epoch expect every[0,110] c: capture(id <= 1) at all then not eventually[0,2] refund(id == c.id + 5) at b
  rule ever on start expect every c: capture() at a then count[-4,4](refund(id == c.id) at c) <= 1
  """;

  private record Logged(Verdict verdict, long atMs) {}

  private final VirtualTime time = new VirtualTime();
  private final Map<Instance, Logged> log = new HashMap<>();
  private final List<List<Batch>> saved =
      IntStream.range(0, NODES).<List<Batch>>mapToObj(_ -> new ArrayList<>()).toList();
  private final Random random = new Random(0);
  private int slownessMs = 20;
  private int ageEpochs = 3;
  private int fewNodes = Durability.USUAL_FEW_NODES;
  private int weightOfAPiece = Durability.USUAL_WEIGHT_OF_A_PIECE;
  private int prefixBits = Durability.USUAL_PREFIX_BITS;
  private int rowsOfAShare = Durability.USUAL_ROWS_OF_A_SHARE;
  private int hubs = 1;
  private int epochMs = 100;
  private long storeMs;
  private boolean keepsJournals;
  private boolean hasLocalJournals;
  private long bytesBetweenNodes;
  private long bytesFromTheLog;
  private BiPredicate<Address, Address> isLost = (_, _) -> false;
  private long term;
  private String rulesText = "";

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void verdictsAreRightAndOnTimeWhileJournalsAreTrimmed(int seed) {
    VirtualCluster cluster = start(LONG_RULES, seed);

    feed(cluster, _ -> {});

    assertThat(IntStream.range(0, NODES))
        .allMatch(node -> cluster.stores().of(node).rows(Table.INSTANCES) > 0);
    assertTrimmed(cluster);
    assertOnTime(closeAndCheck(cluster));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void crashesAtAnyStepChangeNoVerdict(int seed) {
    slownessMs = 300;
    VirtualCluster cluster = start(LONG_RULES, seed);

    feed(
        cluster,
        _ -> {
          if (random.nextInt(12) == 0) {
            restart(cluster, random.nextInt(NODES + 1));
          }
        });

    closeAndCheck(cluster);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aStoreThatIsLostOrOldIsMadeGoodFromTheJournals(int seed) {
    closeAndCheck(feedUnderFaults(LONG_RULES, seed, /* losesStores= */ true));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void longLookBacksAreRightThroughCrashesAndLostStores(int seed) {
    slownessMs = 150;
    keepsJournals = true;
    VirtualCluster cluster = start(LOOK_BACKS, seed);
    feed(
        cluster,
        _ -> {
          int node = random.nextInt(NODES);
          int lot = random.nextInt(30);
          if (lot == 0) {
            cluster.leader(node).ifPresent(VirtualMonitor::stop);
            cluster.stores().replace(node, new MemoryStateStore());
          }
          if (lot < 3) {
            restart(cluster, node);
          }
        });

    assertThat(rows(cluster, Table.EVENTS)).isPositive();
    closeAndCheck(cluster);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void keepersAnswerForAGroupOnTimeWhileJournalsAreTrimmed(int seed) {
    fewNodes = 2;
    VirtualCluster cluster = start(GROUPS, seed);
    feed(cluster, _ -> {});

    assertTrimmed(cluster);
    assertOnTime(closeAndCheck(cluster));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void groupsAreRightThroughCrashesAndLostStores(int seed) {
    fewNodes = 2;
    closeAndCheck(feedUnderFaults(GROUPS, seed));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void soAreFurtherSteps(int seed) {
    fewNodes = seed % 4 < 2 ? 2 : NODES;
    VirtualCluster cluster = feedUnderFaults(STEPS, seed);

    closeAndCompare(cluster);
    assertThat(rows(cluster, Table.INSTANCES) + rows(cluster, Table.RELEASES)).isZero();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aHubsSuccessorNeedsNoOldEpochForItsOpenInstances(int seed) {
    VirtualCluster cluster = start(seed % 2 == 0 ? GLOBAL : GLOBAL_STEPS, seed);

    feed(
        cluster,
        epoch -> {
          if (epoch % 40 == 39 - seed % 8) {
            restart(cluster, NODES);
          }
        });

    assertTrimmed(cluster);
    if (seed % 2 == 0) {
      closeAndCheck(cluster);
    } else {
      closeAndCompare(cluster);
    }
  }

  /** Nearly every epoch's matches then go ahead of their cursor, and most cuts leave rows out. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void answersInTinyPiecesAreRightThroughCrashesAndLostStores(int seed) {
    weightOfAPiece = 1 + seed * 7 % 40;
    fewNodes = seed % 8 < 4 ? 2 : NODES;
    String rules = List.of(BUSY_KEYS, LONG_RULES, GROUPS, STEPS).get(seed % 4);
    closeAndCompare(feedUnderFaults(rules, seed, seed % 3 == 0));
  }

  /** Most matches are then false, and groups are divided while their rows are open. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void tinyPrefixesAndSharesAreRightThroughCrashesAndLostStores(int seed) {
    prefixBits = 1 + seed % 3;
    rowsOfAShare = List.of(2, 8, 1000).get(seed / 2 % 3);
    fewNodes = seed % 4 == 0 ? NODES : 2;
    String rules = List.of(LONG_RULES, GROUPS, STEPS, GROUPS).get(seed % 4);
    closeAndCompare(feedUnderFaults(rules, seed, seed % 3 == 0));
  }

  @ParameterizedTest(name = "{0} members keep it all")
  @ValueSource(ints = {2, NODES})
  void aFalseMatchOfAPrefixDecidesNothingAndEndsNoObligation(int few) {
    prefixBits = 1;
    fewNodes = few;
    VirtualCluster cluster =
        start("rule r on h: hold at a expect eventually[0,9000] capture(id == h.id) at all", 0);
    int holds = 40;
    var unrelated = new Random(1);
    for (int epoch = 0; epoch < 150; epoch++) {
      List<Event> own =
          events(HOLD, LongStream.of((long) epoch << 32).filter(id -> id >> 32 < holds));
      save(cluster, 0, Batch.sealed(epoch, own));
      save(cluster, 1, Batch.sealed(epoch, events(CAPTURE, unrelated.longs(2))));
      save(cluster, 2, Batch.sealed(epoch, List.of()));
      cluster.runFor(epochMs);
    }
    assertThat(log).isEmpty();

    seal(cluster, 150, 1, events(CAPTURE, LongStream.range(0, holds).map(id -> id << 32)));
    IntStream.range(151, 155).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    assertThat(log.values()).hasSize(holds).allMatch(logged -> logged.verdict() == Verdict.MET);
  }

  @Test
  void aBusyShareIsDividedAndItsFirstKeepersRestOnceTheirRowsHaveEnded() {
    fewNodes = 2;
    rowsOfAShare = 100;
    VirtualCluster cluster =
        start("rule r on h: hold at a expect eventually[0,60] capture(id == h.id) at all", 0);
    for (int epoch = 0; epoch < 130; epoch++) {
      seal(cluster, epoch, 0, events(HOLD, LongStream.range(100L * epoch, 100L * epoch + 100)));
    }

    assertThat(IntStream.range(0, NODES))
        .allMatch(node -> cluster.stores().of(node).rows(Table.OBLIGATIONS) > 1_000);
    String cursors = listRows(cluster, (table, key) -> table == Table.PROGRESS && key[0] == 'h');
    assertThat(cursors.lines()).as("the cursors of four shares").hasSize(4 * Lasting.Share.COPIES);
    assertOnTime(closeAndCheck(cluster));
  }

  /** Whichever member it is, it dies between feeding a key and being asked about that event. */
  @ParameterizedTest(name = "member {0}")
  @ValueSource(ints = {1, 2})
  void aMemberThatOwesItsKeepersAnAnswerHoldsUpNoLaterInstance(int member) {
    fewNodes = 2;
    slownessMs = 1;
    VirtualCluster cluster =
        start(
            "rule r on h: hold at a expect eventually[0,900] capture(id == h.id, amount >= h.amount) at all",
            0);
    seal(cluster, 0, 0, events(HOLD, 1));
    IntStream.range(1, 30).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    isLost = (_, to) -> to.participant() == member;
    seal(cluster, 30, member, events(CAPTURE, 1));
    IntStream.range(31, 37).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    cluster.leader(member).orElseThrow().stop();
    seal(cluster, 37, 0, events(HOLD, LongStream.of(7)));
    IntStream.range(38, 120).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    seal(cluster, 120, 0, events(CAPTURE, LongStream.of(7)));
    IntStream.range(121, 135).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    assertThat(log.keySet()).anyMatch(instance -> instance.epoch() == 37);
  }

  @Test
  void onlyTwoMembersOfAGroupKeepAnObligation() {
    fewNodes = 2;
    hubs = 5;
    VirtualCluster cluster =
        start("rule r on h: hold at a expect eventually[0,25920000] capture(id == h.id) at all", 0);
    seal(cluster, 0, 0, events(HOLD, 900));
    IntStream.range(1, 50).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    assertThat(rows(cluster, Table.OBLIGATIONS)).isEqualTo(2 * 900);
    assertThat(IntStream.range(0, NODES).map(it -> cluster.stores().of(it).rows(Table.OBLIGATIONS)))
        .containsExactlyInAnyOrder(0, 900, 900);
  }

  @Test
  void anOldInstancesNewStepWaitsForNoCommitAndNeedsNoOldEpoch() {
    VirtualCluster cluster =
        start(
            """
  rule r on h: hold at a expect some[0,25920000] c: capture(id == h.id) at b
    then eventually[0,100] refund(id == c.id + 1) at c
  """,
            0);
    seal(cluster, 0, 0, events(HOLD, 30));
    IntStream.range(1, EPOCHS).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    assertTrimmed(cluster);

    storeMs = 60_000;
    seal(cluster, EPOCHS, 1, events(CAPTURE, 30));
    seal(cluster, EPOCHS + 1, 2, events(REFUND, 11));
    seal(cluster, EPOCHS + 2, 2, List.of());

    assertThat(log.values()).hasSize(10).allMatch(logged -> logged.verdict() == Verdict.MET);
  }

  @Test
  void aStepThatGoesBackToTheTriggerFindsItsPast() {
    VirtualCluster cluster =
        start(
            """
  rule r on h: hold at a expect some[0,150] c: capture(id == h.id) at b
    then from h eventually[0,9] refund(id == c.id + c.amount) at c
  """,
            0);

    feed(
        cluster,
        epoch -> {
          if (epoch % 20 == 0) {
            restart(cluster, 2);
          }
        });

    closeAndCompare(cluster);
  }

  @Test
  void whatWaitsForASilentLedgerLeavesTheHeapAndTheStoreThenRests() {
    ageEpochs = 100;
    VirtualCluster cluster =
        start("rule r on h: hold at a expect eventually[0,5] capture(id == h.id) at b", 0);
    int silence = 600;
    for (int epoch = 0; epoch < silence; epoch++) {
      save(cluster, 0, Batch.sealed(epoch, events(HOLD, 3)));
      save(cluster, 2, Batch.sealed(epoch, List.of()));
      cluster.runFor(epochMs);
    }

    var owner = (NodeMonitor) cluster.leader(0).orElseThrow().monitor();
    assertThat(owner.pending().orElseThrow().openInstances()).isLessThan(3 * 200);
    assertThat(owner.status().openInstances()).isEqualTo(3L * silence);

    restart(cluster, 0);
    IntStream.range(0, silence)
        .forEach(
            epoch ->
                save(cluster, 1, Batch.sealed(epoch, events(CAPTURE, epoch % 9 == 0 ? 2 : 0))));
    IntStream.range(silence, silence + 100).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    bytesBetweenNodes = 0;
    IntStream.range(silence + 100, silence + 150)
        .forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    assertThat(bytesBetweenNodes).isZero();
    assertThat(rows(cluster, Table.INSTANCES) + rows(cluster, Table.OBLIGATIONS)).isZero();
    assertThat(cluster.journal(1).first()).isGreaterThan(silence);
    closeAndCheck(cluster);
  }

  @Test
  void aSuccessorAnswersALongLookBackWithoutReadingItsJournal() {
    VirtualCluster cluster =
        start("rule r on h: hold at a expect not once[1,25920000] hold(id == h.id) at here", 0);
    int holds = 20_000;
    seal(cluster, 0, 0, events(HOLD, holds));
    IntStream.range(1, 50).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    restart(cluster, 0);
    seal(cluster, 50, 0, events(HOLD, 3));
    IntStream.range(51, 70).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    assertThat(log.values()).filteredOn(logged -> logged.verdict() == Verdict.BROKEN).hasSize(3);
    assertThat(cluster.leader(0).orElseThrow().monitor().workDone()).isLessThan(holds / 4);
  }

  @Test
  void anOwnerWhoseOnlyDiskIsLostFindsThePastStillAtItsPeers() {
    hasLocalJournals = true;
    VirtualCluster cluster = start(LONG_RULES, 0);

    feed(
        cluster,
        epoch -> {
          if (epoch == EPOCHS / 2) {
            cluster.loseDisk(0);
            saved.getFirst().forEach(batch -> cluster.save(0, batch));
            // Peers that ran on would answer from their indexes in memory.
            IntStream.range(0, NODES).forEach(node -> restart(cluster, node));
          }
        });

    closeAndCheck(cluster);
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(ints = {0, 100, 200, 300, 400, 500, 600, 700, 800})
  void noRestartAfterAVerdictLeavesAnObligationWithNoLastEpochBehind(int afterMs) {
    VirtualCluster cluster =
        start(
            "rule r on h: hold at a expect (not refund(id == h.id) at b) until capture(id == h.id) at c",
            0);
    seal(cluster, 0, 0, events(HOLD, 30));
    IntStream.range(1, 30).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    assertThat(rows(cluster, Table.OBLIGATIONS)).isEqualTo(60);

    seal(cluster, 30, 2, events(CAPTURE, 30));
    cluster.runFor(afterMs);
    restart(cluster, 0);
    restart(cluster, 1);
    IntStream.range(31, 80).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    assertThat(log).hasSize(30);
    assertThat(rows(cluster, Table.OBLIGATIONS) + rows(cluster, Table.RELEASES)).isZero();
  }

  @Test
  void rowsAreWrittenAsTheyWere() {
    VirtualCluster cluster =
        start(
            """
            rule r on h: hold at a expect count[0,9000](capture(id == h.id, amount >= h.amount) at b) >= 2
            rule s on h: hold at a expect not once[1,9000] capture(id == h.id) at b
            """,
            0);
    seal(cluster, 0, 0, events(HOLD, 3));
    IntStream.range(1, 60)
        .forEach(epoch -> seal(cluster, epoch, 1, events(CAPTURE, epoch == 30 ? 2 : 0)));

    String rows = listRows(cluster, (table, _) -> table != Table.PROGRESS);
    Golden.of(Format.STATE_STORE.id()).pin("rows", rows);
  }

  @Test
  void soAreThoseThatShareALargeText() {
    VirtualCluster cluster =
        start(
            """
            event note(id: int, memo: text)
            rule r on n: note at a expect eventually[0,9000] note(id == n.id, memo != n.memo) at b
            """,
            0);
    seal(cluster, 0, 0, List.of(new Event(NOTE, new long[1], new String[] {"x".repeat(2048)})));
    IntStream.range(1, 60).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    String rows =
        listRows(
            cluster, (table, key) -> table != Table.PROGRESS || key[0] == 't' || key[0] == 'g');
    Golden.of(Format.STATE_STORE.id()).pin("shared-rows", rows.replace("78".repeat(2048), "TEXT"));
  }

  @Test
  void aBacklogStartsNoFasterThanItIsStored() {
    storeMs = 60_000;
    VirtualCluster cluster =
        start("rule r on h: hold at a expect eventually[0,25920000] capture(id == h.id) at b", 0);
    int epochs = 600;
    List<Event> holds = events(HOLD, 1000);
    for (int epoch = 0; epoch < epochs; epoch++) {
      for (int node = 0; node < NODES; node++) {
        save(cluster, node, Batch.sealed(epoch, node == 0 ? holds : List.of()));
      }
    }

    cluster.runFor(30_000);

    assertThat(cluster.leader(0).orElseThrow().monitor().status().openInstances())
        .isBetween(100_000L, 400_000L);
  }

  @Test
  void aBacklogCostsItsSettlerNoScanForEachBatchAndLeavesNoEventFiled() {
    checkABacklog("rule r on h: hold at a expect eventually[0,25920000] capture(id == h.id) at b");
  }

  @Test
  void norDoesOneThatAsksAboutAState() {
    checkABacklog(
        """
        state paid(id) from capture to refund
        rule r on h: hold at a expect eventually[0,25920000] paid(id == h.id) at b
        """);
  }

  /** Every other hold has been captured while its ledger was away, long after its own epoch. */
  private void checkABacklog(String rules) {
    VirtualCluster cluster = start(rules, 0);
    int epochs = 200;
    int captures = 1_000;
    for (int epoch = 0; epoch < epochs; epoch++) {
      LongStream ids = LongStream.range(0, captures);
      ids = epoch == epochs - 1 ? ids.map(id -> 2 * id) : ids.map(id -> -1 - id);
      save(cluster, 1, Batch.sealed(epoch, events(CAPTURE, ids)));
    }
    // These push them out of the settler's index.
    int end = epochs + 1_000;
    IntStream.range(epochs, end).forEach(epoch -> save(cluster, 1, Batch.sealed(epoch, List.of())));
    IntStream.range(0, end).forEach(epoch -> save(cluster, 2, Batch.sealed(epoch, List.of())));
    cluster.runFor(1_000);

    for (int epoch = 0; epoch < end; epoch++) {
      List<Event> holds = epoch < epochs ? events(HOLD, LongStream.of(epoch)) : List.of();
      save(cluster, 0, Batch.sealed(epoch, holds));
      cluster.runFor(epochMs);
    }

    assertThat(log.keySet()).hasSize(epochs / 2).allMatch(instance -> instance.epoch() % 2 == 0);
    assertThat(log.values()).allMatch(logged -> logged.verdict() == Verdict.MET);
    assertThat(cluster.leader(1).orElseThrow().monitor().workDone())
        .isLessThan(20L * epochs * captures);
    IntStream.range(end, end + 500).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    assertThat(rows(cluster, Table.EVENTS)).isZero();
  }

  /** One epoch's matches use up the settler's credit. */
  @ParameterizedTest(name = "epochs of {0} ms, burst in epoch {1}")
  @CsvSource({"100, 61", "100, 66", "2000, 61", "2000, 66"})
  void aBurstOfMatchesMakesNoLaterVerdictLate(int lengthMs, int burstEpoch) {
    epochMs = lengthMs;
    ageEpochs = 10;
    VirtualCluster cluster =
        start(
            """
            rule many on h: hold at a expect distinct[0,9000](id of capture() at b) <= h.id + 999
            rule none on h: hold at a expect always[0,9000] not refund(id == h.id) at b
            """,
            0);
    seal(cluster, 0, 0, events(HOLD, 260));
    IntStream.range(1, burstEpoch).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    seal(cluster, burstEpoch, 1, events(CAPTURE, 260));
    IntStream.rangeClosed(1, 5)
        .forEach(later -> seal(cluster, burstEpoch + later, 1, events(REFUND, later == 1 ? 1 : 0)));

    assertThat(log).hasSize(1);
  }

  @Test
  void anOwnerThatIsBehindJudgesAHotKeysInstancesOnceForManyEpochs() {
    VirtualCluster cluster =
        start("rule r on h: hold at a expect count[0,9000](capture(amount == 0) at b) < 40", 0);
    int holds = 1_100;
    seal(cluster, 0, 0, events(HOLD, holds));
    IntStream.range(1, 50).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    long workBefore = cluster.leader(0).orElseThrow().monitor().workDone();

    IntStream.range(50, 90)
        .forEach(epoch -> save(cluster, 1, Batch.sealed(epoch, events(CAPTURE, 1))));
    cluster.runFor(1_000);

    assertThat(log).hasSize(holds);
    assertThat(cluster.leader(0).orElseThrow().monitor().workDone() - workBefore)
        .isLessThan(20L * holds);
  }

  @Test
  void aFailoverSendsNoOldObligationAgain() {
    VirtualCluster cluster =
        start("rule r on h: hold at a expect eventually[0,25920000] capture(id == h.id) at b", 0);
    int holds = 20_000;
    seal(cluster, 0, 0, events(HOLD, holds));
    IntStream.range(1, 50).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    long bytesBefore = bytesBetweenNodes;
    for (int epoch = 50; epoch < 150; epoch++) {
      if (epoch % 50 == 0) {
        restart(cluster, epoch / 100);
      }
      seal(cluster, epoch, 0, List.of());
    }
    assertThat(bytesBetweenNodes - bytesBefore).isLessThan(holds / 2);

    seal(cluster, 150, 1, events(CAPTURE, holds));
    IntStream.range(151, 155).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    assertThat(log.values()).hasSize(holds).allMatch(logged -> logged.verdict() == Verdict.MET);
  }

  @Test
  void aNewOwnerFetchesNoOldInstanceAndStillCountsThem() {
    VirtualCluster cluster =
        start("rule r on h: hold at a expect eventually[0,25920000] capture(id == h.id) at b", 0);
    int holds = 5_000;
    seal(cluster, 0, 0, events(HOLD, holds));
    IntStream.range(1, 50).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    bytesFromTheLog = 0;
    restart(cluster, 0);
    IntStream.range(50, 70).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    assertThat(bytesFromTheLog).isLessThan(holds);
    assertThat(cluster.leader(0).orElseThrow().monitor().status().openInstances()).isEqualTo(holds);
  }

  @Test
  void aShelvedInstanceWhoseTriggerIsLostWithTheOnlyDiskIsUndecided() {
    hasLocalJournals = true;
    VirtualCluster cluster =
        start("rule r on h: hold at a expect eventually[0,25920000] capture(id == h.id) at b", 0);
    seal(cluster, 0, 0, events(HOLD, 30));
    IntStream.range(1, 50).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    cluster.loseDisk(0);
    restart(cluster, 0);
    cluster.runFor(2_000);
    cluster.save(0, Batch.sealed(0, events(HOLD, 20)));
    cluster.save(0, new Batch(1, 0, List.of(), Batch.End.SEAL, 49, false, false));
    seal(cluster, 50, 1, events(CAPTURE, 30));
    IntStream.range(51, 100).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    assertThat(log).hasSize(30);
    log.forEach(
        (instance, logged) ->
            assertThat(logged.verdict())
                .isEqualTo(instance.index() < 20 ? Verdict.MET : Verdict.UNDECIDED));
  }

  /** An operator has accepted the loss of every replica's store. */
  @Test
  void soIsOneWhoseRowIsLostAfterTheJournalHasDroppedIt() {
    VirtualCluster cluster =
        start("rule r on h: hold at a expect eventually[0,25920000] capture(id == h.id) at b", 0);
    seal(cluster, 0, 0, events(HOLD, 30));
    IntStream.range(1, 100).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    assertThat(cluster.journal(0).first()).isPositive();

    cluster.leader(0).ifPresent(VirtualMonitor::stop);
    cluster.stores().replace(0, new MemoryStateStore());
    restart(cluster, 0);
    seal(cluster, 100, 0, events(HOLD, 5));
    IntStream.range(101, 150).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    seal(cluster, 150, 1, events(CAPTURE, 30));
    IntStream.range(151, 160).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    assertThat(log).hasSize(35);
    log.forEach(
        (instance, logged) ->
            assertThat(logged.verdict())
                .isEqualTo(instance.epoch() == 0 ? Verdict.UNDECIDED : Verdict.MET));
  }

  @Test
  void aLargeTriggerIsStoredOnceAndGoesWithItsLastInstance() {
    VirtualCluster cluster = startManyRules("eventually%s note(memo == n.memo, id >= %d) at b");
    seal(cluster, 0, 0, List.of(note(0, "x"), note(0, "y")));
    IntStream.range(1, 50).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    assertThat(rows(cluster, Table.INSTANCES)).isEqualTo(80);
    assertThat(storedBytes(cluster, 0)).isBetween(200_000L, 300_000L);

    seal(cluster, 50, 1, List.of(note(19, "x")));
    IntStream.range(51, 70).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    assertThat(log).hasSize(20);
    cluster.leader(1).ifPresent(VirtualMonitor::stop);
    cluster.stores().replace(1, new MemoryStateStore());
    restart(cluster, 0);
    restart(cluster, 1);
    IntStream.range(70, 100).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    seal(cluster, 100, 1, List.of(note(99, "y")));

    closeAndCheck(cluster);
    assertThat(storedBytes(cluster, 0)).isLessThan(10_000);
  }

  @Test
  void aSearchOfTheStoreFindsALargeTriggerAndGoesOnWhereItStopped() {
    VirtualCluster cluster = startManyRules("eventually%s capture(id == n.id, amount == %d) at b");
    seal(cluster, 0, 0, LongStream.range(0, 110).mapToObj(id -> note(id, "x")).toList());
    IntStream.range(1, 20).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    var owner = (NodeMonitor) cluster.leader(0).orElseThrow().monitor();
    var search =
        new StoredSearch(
            cluster.stores().of(0).copy().open(_ -> {}),
            owner.pending().orElseThrow().rulebook(),
            EpochOffset.NONE,
            "105",
            5);
    var mayRead = new AtomicBoolean(true);

    var first = search.run(0, 0, 9, () -> mayRead.getAndSet(false));
    var rest = search.run(first.leftFrom(), first.leftEntry(), 9, () -> true);

    assertThat(first).isEqualTo(new StoredSearch.Result(List.of(), 0, 102));
    assertThat(rest.leftFrom()).isNegative();
    assertThat(rest.open()).singleElement().returns(105, open -> open.hit().index());
    assertThat(rest.open().getFirst().rules()).hasSize(40).contains("r0", "r39");
  }

  @Test
  void soAreLargeArguments() {
    VirtualCluster cluster = startManyRules("eventually%s note(memo != n.memo, id >= %d) at b");
    seal(cluster, 0, 0, List.of(note(0, "x"), note(0, "y")));
    IntStream.range(1, 50).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    assertThat(rows(cluster, Table.OBLIGATIONS)).isEqualTo(80);
    assertThat(storedBytes(cluster, 1)).isBetween(200_000L, 300_000L);

    seal(cluster, 50, 1, List.of(note(19, "x")));
    IntStream.range(51, 70).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    assertThat(log).hasSize(20);
    restart(cluster, 1);
    IntStream.range(70, 100).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    seal(cluster, 100, 1, List.of(note(99, "z")));
    IntStream.range(101, 130).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    assertThat(storedBytes(cluster, 1)).isLessThan(10_000);
    closeAndCheck(cluster);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "distinct[0,150](memo of note(id >= %2$d) at b) <= 2",
        "every[0,150] m: note(id >= %2$d) at b then not m.memo like \"z*\""
      })
  void soAreLargeTextsThatMatchesReport(String formula) {
    VirtualCluster cluster = startManyRules(formula);
    seal(cluster, 0, 0, List.of(note(0, "")));
    seal(cluster, 1, 1, List.of(note(99, "x")));
    IntStream.range(2, 50)
        .forEach(epoch -> seal(cluster, epoch, 1, epoch < 30 ? List.of(note(99, "y")) : List.of()));
    assertThat(log).isEmpty();
    assertThat(storedBytes(cluster, 0)).isLessThan(300_000);

    restart(cluster, 0);
    seal(cluster, 50, 1, List.of(note(99, "x"), note(19, "z")));
    IntStream.range(51, 70).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    assertThat(log).hasSize(20);
    closeAndCompare(cluster);
    assertThat(storedBytes(cluster, 0)).isLessThan(10_000);
  }

  @Test
  void soIsALargeEventThatLookBacksRead() {
    VirtualCluster cluster =
        start(
            """
  event note(id: int, memo: text)
  rule r on h: hold at a expect not once[1,150] note(id == h.id, memo like "x*") at b
  rule s on h: hold at a expect distinct[-150,0](memo of note() at b) <= h.id
  """,
            0);
    seal(cluster, 0, 1, List.of(note(0, "x"), note(1, "y")));
    IntStream.range(1, 50).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    assertThat(storedBytes(cluster, 1)).isBetween(200_000L, 300_000L);

    restart(cluster, 1);
    seal(cluster, 50, 0, events(HOLD, 3));

    closeAndCompare(cluster);
  }

  @Test
  void noRowOutlivesItsWindowOrItsVerdict() {
    VirtualCluster cluster =
        start(
            """
            rule expires on h: hold at a expect eventually[0,60] capture(id == h.id) at b
            rule endless on h: hold at a expect (not refund(id == h.id) at c) until (capture() at b)
            """,
            0);
    seal(cluster, 0, 0, events(HOLD, 100));
    IntStream.range(1, 40).forEach(epoch -> seal(cluster, epoch, 0, List.of()));
    assertThat(rows(cluster, Table.OBLIGATIONS)).isEqualTo(300);

    seal(cluster, 40, 1, events(CAPTURE, 50));
    IntStream.range(41, 700).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    assertThat(log).hasSize(200);
    assertThat(List.of(Table.INSTANCES, Table.DEADLINES, Table.OBLIGATIONS))
        .allMatch(table -> rows(cluster, table) == 0);
  }

  @Test
  void statusNamesTheSilentNodeThatStoredInstancesWaitFor() {
    VirtualCluster cluster =
        start("rule r on h: hold at a expect eventually[0,60] capture(id == h.id) at b", 0);
    seal(cluster, 0, 0, events(HOLD, 100));
    IntStream.range(1, 40).forEach(epoch -> seal(cluster, epoch, 0, List.of()));

    cluster.save(0, new Batch(40, 0, List.of(), Batch.End.SEAL, 100, false, false));
    cluster.runFor(1_000);

    assertThat(cluster.leader(0).orElseThrow().monitor().status().waits())
        .containsExactly(new MonitorStatus.Wait(1, 39, Map.of("r", 100L), false));
  }

  /** No window ends, and the settler ends no further epoch that would bring its silence along. */
  @Test
  void theSilenceOfFiledEpochsIsTold() {
    VirtualCluster cluster =
        start(
            "rule r on h: hold at a expect always[0,9000] eventually[0,5] capture(id == h.id) at b",
            0);
    int holds = 15;
    int end = 1_200;
    for (int epoch = 0; epoch < end; epoch++) {
      save(cluster, 1, Batch.sealed(epoch, events(CAPTURE, LongStream.of(-1))));
      save(cluster, 2, Batch.sealed(epoch, List.of()));
    }
    cluster.runFor(1_000);

    for (int epoch = 0; epoch < holds; epoch++) {
      save(cluster, 0, Batch.sealed(epoch, events(HOLD, LongStream.of(epoch))));
      cluster.runFor(1_000);
    }
    cluster.runFor(60_000);

    assertThat(log.values()).hasSize(holds).allMatch(it -> it.verdict() == Verdict.BROKEN);
  }

  /** The refund comes before the capture that calls for it, at a node that was never asked. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClosedNodesLastInstancesHoldNoJournalBack(boolean closesTheSettler) {
    VirtualCluster cluster =
        start(
            """
            rule plain on h: hold at a expect eventually[0,9000] capture(id == h.id) at b
            rule stepped on h: hold at a expect some[0,9000] c: capture(id == h.id) at b
              then once[0,30] refund(id == c.id + c.amount) at c
            """,
            0);
    seal(cluster, 0, 0, events(HOLD, 3));
    save(cluster, 0, Batch.closing(cluster.journal(0).position()));
    for (int epoch = 1; epoch < EPOCHS; epoch++) {
      save(cluster, 1, Batch.sealed(epoch, List.of()));
      save(cluster, 2, Batch.sealed(epoch, events(REFUND, epoch == EPOCHS - 20 ? 3 : 0)));
      cluster.runFor(epochMs);
    }
    assertThat(cluster.journal(1).first()).isGreaterThan(EPOCHS - 70);

    restart(cluster, 0);
    save(cluster, 1, Batch.sealed(EPOCHS, events(CAPTURE, 3)));
    if (closesTheSettler) {
      save(cluster, 1, Batch.closing(cluster.journal(1).position()));
    }
    cluster.runFor(3_000);

    assertThat(log.values()).hasSize(6).allMatch(logged -> logged.verdict() == Verdict.MET);
  }

  @Test
  void aLongLookBackHoldsBackOnlyTheJournalThatItReads() {
    VirtualCluster cluster =
        start("rule r on h: hold at a expect not once[1,9000] hold(id == h.id) at here", 0);

    IntStream.range(0, EPOCHS).forEach(epoch -> seal(cluster, epoch, 0, events(HOLD, 1)));

    assertThat(cluster.journal(2).first()).isGreaterThan(EPOCHS - 70);
  }

  @Test
  void anOpenInstanceHoldsBackOnlyTheLocalJournalsThatItReads() {
    hasLocalJournals = true;
    VirtualCluster cluster =
        start("rule r on h: hold at a expect eventually[0,9000] capture(id == h.id) at b", 0);

    IntStream.range(0, EPOCHS).forEach(epoch -> seal(cluster, epoch, 0, events(HOLD, 1)));

    assertThat(cluster.journal(2).first()).isGreaterThan(EPOCHS - 70);
  }

  @Test
  @KnownBug(value = "K95", fails = "the first epoch kept")
  void norTheLocalJournalsThatItHasRead() {
    hasLocalJournals = true;
    VirtualCluster cluster =
        start("rule r on h: hold at a expect eventually[0,9000] capture(id == h.id) at b", 0);

    IntStream.range(0, EPOCHS).forEach(epoch -> seal(cluster, epoch, 0, events(HOLD, 1)));

    assertThat(cluster.journal(1).first()).as("the first epoch kept").isPositive();
  }

  @Test
  void shortRulesWriteNothing() {
    VirtualCluster cluster =
        start("rule r on h: hold at all expect eventually[0,5] capture(id == h.id) at b", 0);

    feed(cluster, _ -> {});

    closeAndCheck(cluster);
    assertThat(Table.values()).allMatch(table -> rows(cluster, table) == 0);
  }

  private VirtualCluster start(String rules, int seed) {
    random.setSeed(seed);
    rulesText = rules;
    var conditions =
        new Conditions() {
          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
            bytesBetweenNodes +=
                from.participant() < NODES && to.participant() < NODES ? packet.length : 0;
            bytesFromTheLog += from.participant() == NODES ? packet.length : 0;
            if (!isLost.test(from, to)) {
              arriveAfterMs.accept(random.nextInt(slownessMs));
            }
          }

          @Override
          public long commitMs(int hub, byte[] command) {
            return random.nextInt(slownessMs);
          }

          @Override
          public long storeCommitMs() {
            return storeMs + random.nextInt(slownessMs);
          }

          @Override
          public long durableAgeEpochs() {
            return ageEpochs;
          }

          @Override
          public int fewNodes() {
            return fewNodes;
          }

          @Override
          public int weightOfAPiece() {
            return weightOfAPiece;
          }

          @Override
          public int prefixBits() {
            return prefixBits;
          }

          @Override
          public int rowsOfAShare() {
            return rowsOfAShare;
          }

          @Override
          public CatchUpLimits catchUpLimits() {
            CatchUpLimits usual = Conditions.super.catchUpLimits();
            return weightOfAPiece < Durability.USUAL_WEIGHT_OF_A_PIECE
                ? usual.withWorkAStep(512)
                : usual;
          }
        };
    RuleSet ruleSet = Rules.compile(EVENTS + rules, new Topology(List.of("a", "b", "c"), Map.of()));
    var plan =
        new VirtualCluster.Plan(ruleSet, new Layout(List.of(0, 0, 0), hubs), tuning(), seed, false);
    var cluster =
        new VirtualCluster(
            plan,
            time,
            conditions,
            (rule, node, epoch, index, verdict, _) ->
                assertThat(
                        log.put(
                            new Instance(rule, node, epoch, index),
                            new Logged(verdict, time.nowMs())))
                    .isNull());
    if (hasLocalJournals) {
      cluster.useLocalJournals();
    }
    cluster.start();
    cluster.runFor(1_000);
    return cluster;
  }

  /** Forty of one formula, which is given a window or none, and the rule's number. */
  private VirtualCluster startManyRules(String formula) {
    var rules = new StringBuilder("event note(id: int, memo: text)\n");
    for (int number = 0; number < 40; number++) {
      String window = number % 2 == 0 ? "" : "[0,150]";
      rules.append("rule r%d on n: note at a expect ".formatted(number));
      rules.append(formula.formatted(window, number)).append('\n');
    }
    return start(rules.toString(), 0);
  }

  private static Event note(long id, String letter) {
    return new Event(NOTE, new long[] {id}, new String[] {letter.repeat(100_000)});
  }

  private Tuning tuning() {
    Tuning usual = Tuning.DEFAULT;
    return new Tuning(epochMs, usual.fingerprintBits(), keepsJournals ? 1_000_000 : 3);
  }

  private void feed(VirtualCluster cluster, IntConsumer inEachEpoch) {
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      for (int node = 0; node < NODES; node++) {
        List<Event> events = new ArrayList<>();
        for (int left = random.nextInt(3); left > 0; left--) {
          events.add(
              new Event(
                  random.nextInt(3),
                  new long[] {random.nextInt(25), random.nextInt(2)},
                  Event.NO_TEXTS));
        }
        Batch.End end = random.nextInt(300) == 0 ? Batch.End.GAP : Batch.End.SEAL;
        save(cluster, node, new Batch(epoch, 0, events, end, epoch, false, false));
      }
      int earlyMs = random.nextInt(100);
      cluster.runFor(earlyMs);
      inEachEpoch.accept(epoch);
      cluster.runFor(100 - earlyMs);
    }
  }

  /** Stores are lost only with every other seed, so that the others' journals can be trimmed. */
  private VirtualCluster feedUnderFaults(String rules, int seed) {
    return feedUnderFaults(rules, seed, seed % 2 == 0);
  }

  private VirtualCluster feedUnderFaults(String rules, int seed, boolean losesStores) {
    slownessMs = 150;
    keepsJournals = losesStores;
    VirtualCluster cluster = start(rules, seed);
    Map<Integer, MemoryStateStore> copies = new HashMap<>();
    feed(
        cluster,
        _ -> {
          int node = random.nextInt(NODES);
          switch (random.nextInt(30)) {
            case 0, 1 -> copies.put(node, cluster.stores().of(node).copy());
            case 2 -> restart(cluster, node);
            case 3 -> {
              if (losesStores) {
                cluster.leader(node).ifPresent(VirtualMonitor::stop);
                cluster.stores().replace(node, copies.getOrDefault(node, new MemoryStateStore()));
                copies.remove(node);
              }
              restart(cluster, losesStores ? node : NODES);
            }
            default -> {}
          }
        });
    return cluster;
  }

  private static void assertTrimmed(VirtualCluster cluster) {
    for (int node = 0; node < NODES; node++) {
      assertThat(cluster.journal(node).first()).isGreaterThan(EPOCHS - 70);
    }
  }

  private void assertOnTime(Oracle oracle) {
    log.forEach(
        (instance, logged) ->
            assertThat(logged.atMs() / 100 - 10 - 5)
                .as("%s", instance)
                .isLessThanOrEqualTo(oracle.rule(instance).knownAt()));
  }

  private void restart(VirtualCluster cluster, int participant) {
    cluster.leader(participant).ifPresent(VirtualMonitor::stop);
    if (participant == NODES) {
      cluster.partitionOf(participant).endTerm(0);
      cluster.partitionOf(participant).reload();
    }
    cluster.lead(new Address(participant, random.nextInt(Address.REPLICAS)), ++term);
  }

  /** The verdicts are held against the oracle, and against a run with no store. */
  private void closeAndCompare(VirtualCluster cluster) {
    var _ = closeAndCheck(cluster);
    var inTheHeap = new DurablePathTest();
    inTheHeap.ageEpochs = Integer.MAX_VALUE;
    VirtualCluster other = inTheHeap.start(rulesText, 0);
    IntStream.range(0, NODES)
        .forEach(node -> saved.get(node).forEach(batch -> other.save(node, batch)));
    other.runFor(60_000);
    assertThat(log.keySet()).isNotEmpty().isEqualTo(inTheHeap.log.keySet());
    inTheHeap.log.forEach(
        (instance, right) ->
            assertThat(log.get(instance))
                .as("%s", instance)
                .extracting(Logged::verdict)
                .isEqualTo(right.verdict()));
  }

  private void close(VirtualCluster cluster) {
    IntStream.range(0, NODES)
        .forEach(node -> save(cluster, node, Batch.closing(cluster.journal(node).position())));
    cluster.runFor(60_000);
    assertThat(new Completion(cluster).whatIsLeft()).isEmpty();
  }

  private Oracle closeAndCheck(VirtualCluster cluster) {
    close(cluster);
    var oracle = new Oracle(cluster.plan().ruleSet(), new Trace(saved), Knowledge.BY_EPOCH);
    assertThat(log.keySet()).hasSameSizeAs(oracle.instances());
    log.forEach(
        (instance, logged) ->
            assertThat(logged.verdict())
                .as("%s", instance)
                .isEqualTo(oracle.rule(instance).verdict()));
    return oracle;
  }

  private void seal(VirtualCluster cluster, int epoch, int busyNode, List<Event> events) {
    IntStream.range(0, NODES)
        .forEach(
            node ->
                save(cluster, node, Batch.sealed(epoch, node == busyNode ? events : List.of())));
    cluster.runFor(epochMs);
  }

  private void save(VirtualCluster cluster, int node, Batch batch) {
    cluster.save(node, batch);
    saved.get(node).add(batch);
  }

  private static List<Event> events(int type, long count) {
    return events(type, LongStream.range(0, count));
  }

  private static List<Event> events(int type, LongStream ids) {
    return ids.mapToObj(id -> new Event(type, new long[] {id, 0}, Event.NO_TEXTS)).toList();
  }

  private static String listRows(VirtualCluster cluster, BiPredicate<Table, byte[]> isWanted) {
    var rows = new StringBuilder();
    HexFormat hex = HexFormat.of();
    for (int node = 0; node < NODES; node++) {
      StateStore store = cluster.stores().of(node).copy().open(_ -> {});
      for (Table table : Table.values()) {
        for (Row row : store.scan(table, Keys.first(), Keys.end(), 100)) {
          if (isWanted.test(table, row.key())) {
            rows.append(
                "%d %s %s %s\n"
                    .formatted(node, table, hex.formatHex(row.key()), hex.formatHex(row.value())));
          }
        }
      }
    }
    return rows.toString();
  }

  private static long storedBytes(VirtualCluster cluster, int node) {
    StateStore store = cluster.stores().of(node).copy().open(_ -> {});
    return Stream.of(Table.values())
        .flatMap(table -> store.scan(table, Keys.first(), Keys.end(), Integer.MAX_VALUE).stream())
        .mapToLong(row -> row.value().length)
        .sum();
  }

  private static int rows(VirtualCluster cluster, Table table) {
    return IntStream.range(0, NODES).map(node -> cluster.stores().of(node).rows(table)).sum();
  }
}
