package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.engine.durable.rows.Durability;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.protocol.Lasting.Share;
import obligo.state.Table;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the members of a large group feed its keepers, while few of its instances are stored. */
class FilteredFeedsTest {
  private static final int NODES = 20;
  private static final int FEW_HUBS = 2;
  private static final int MANY_HUBS = 5;
  private static final int SALE = 0;
  private static final int RECALL = 1;
  private static final String ENDLESS = "eventually recall(id == s.id) at all";

  /** Twenty members with so many other recalls in each epoch feed 8 MB in a hundred epochs. */
  private static final int NOISE = 200;

  private static final int QUIET_BYTES = 100_000;

  private static final List<Integer> KEEPERS =
      IntStream.range(0, Share.COPIES)
          .mapToObj(
              copy -> new Share(IntStream.range(0, NODES).boxed().toList(), 0, 1, copy).keeper())
          .toList();
  private static final List<Integer> OTHERS =
      IntStream.range(0, NODES).boxed().filter(node -> !KEEPERS.contains(node)).toList();
  private static final int OWNER = OTHERS.getFirst();
  private static final int MEMBER = OTHERS.getLast();

  @ParameterizedTest(name = "with {0} hubs")
  @ValueSource(ints = {FEW_HUBS, MANY_HUBS})
  void aFewStoredInstancesCostNeitherAllKeysNorLinksToMoreThanTwoKeepers(int hubs) {
    var run = new Group(hubs, ENDLESS, Durability.USUAL_ROWS_OF_A_SHARE);
    run.seal(node -> events(SALE, node, node + 1));

    assertThat(run.bytesOfNoise()).isLessThan(QUIET_BYTES);
    assertThat(run.links).allMatch(pair -> pair.stream().anyMatch(KEEPERS::contains));
    run.sealAt(MEMBER, events(RECALL, 0, NODES));
    run.idle(5);
    assertThat(run.verdicts).hasSize(NODES).containsOnly(Verdict.MET);
  }

  @Test
  void norAllChangesOfAState() {
    var run = new Group(MANY_HUBS, "always not recalled(id == s.id) at all", 1 << 19);
    run.sealAt(OWNER, events(SALE, 0, 20));
    run.idle(40);
    KEEPERS.forEach(run::restart);

    assertThat(run.bytesOfNoise()).isLessThan(QUIET_BYTES);
    assertThat(run.verdicts).isEmpty();
    run.sealAt(MEMBER, events(RECALL, 0, 20));
    run.idle(5);
    assertThat(run.verdicts).hasSize(20).containsOnly(Verdict.BROKEN);
  }

  @Test
  void aNewOwnerHasNoMemberFeedAgain() {
    assertThatNoMemberFeedsAgain(
        (run, owner) -> run.sealAt(owner, events(SALE, owner, owner + 1)), List.of(OWNER));
  }

  @Test
  void norHasAnOwnersSuccessor() {
    assertThatNoMemberFeedsAgain(Group::restart, OTHERS);
  }

  /** The test goes by the work of a member, which is about a unit for each key that it reads. */
  private static void assertThatNoMemberFeedsAgain(
      ObjIntConsumer<Group> change, List<Integer> firstOwners) {
    var run = new Group(MANY_HUBS, ENDLESS, Durability.USUAL_ROWS_OF_A_SHARE);
    run.seal(node -> firstOwners.contains(node) ? events(SALE, node, node + 1) : List.of());
    run.noise(50);
    long before = run.workOf(MEMBER);
    run.noise(100);
    long usual = run.workOf(MEMBER) - before;

    before = run.workOf(MEMBER);
    for (int owner : OTHERS.subList(1, 11)) {
      long end = run.epoch + 10;
      change.accept(run, owner);
      run.noise((int) (end - run.epoch));
    }

    assertThat(run.workOf(MEMBER) - before).isLessThan(usual * 11 / 10);
  }

  @Test
  void aSuccessorIsToldWhatHappenedWhileNobodyOwnedTheRows() {
    var run = new Group(MANY_HUBS, ENDLESS, Durability.USUAL_ROWS_OF_A_SHARE);
    run.sealAt(OWNER, events(SALE, 0, 2));
    run.idle(60);
    for (int id = 0; id < 2; id++) {
      run.cluster.leader(OWNER).orElseThrow().stop();
      run.sealAt(id == 0 ? MEMBER : KEEPERS.getFirst(), events(RECALL, id, id + 1));
      run.idle(10);
      run.cluster.lead(new Address(OWNER, 0), ++run.term);
      run.idle(10);

      assertThat(run.verdicts).hasSize(id + 1).containsOnly(Verdict.MET);
    }
  }

  /**
   * Each sale is recalled in another epoch of its life, so some recall falls into every phase of a
   * filter's change. The longest delays outlast a keeper's patience. A test of a field keeps
   * answers waiting at the keeper, while it asks the member about earlier ones.
   */
  @ParameterizedTest(name = "{0} ms each way, testing a field: {1}")
  @CsvSource({
    "2,false",
    "150,false",
    "400,false",
    "900,false",
    "2500,false",
    "150,true",
    "300,true"
  })
  void noMatchIsLostWhileAFilterIsOnItsWay(int delayMs, boolean testsAField) {
    String recall = testsAField ? "recall(id == s.id, lot >= 0)" : "recall(id == s.id)";
    var run = new Group(MANY_HUBS, "count[0,250](" + recall + " at all) == 1", 1 << 19);
    run.delayOfTheMemberMs = delayMs;
    int ages = 120;
    int epochs = 100;
    for (int epoch = 0; epoch < epochs + ages; epoch++) {
      int now = epoch;
      List<Event> sales = events(SALE, ages * now, now < epochs ? ages * (now + 1) : 0);
      List<Event> recalls =
          IntStream.range(0, ages)
              .filter(age -> now - age >= 0 && now - age < epochs)
              .mapToObj(age -> event(RECALL, (long) ages * (now - age) + age))
              .toList();
      run.seal(node -> node == OWNER ? sales : node == MEMBER ? recalls : List.of());
    }
    run.idle(500);

    assertThat(run.verdicts).hasSize(ages * epochs).containsOnly(Verdict.MET);
  }

  @Test
  void aMemberThatHasYetToConfirmOneFilterIsNotAskedBeforeItHasTheNext() {
    var run = new Group(MANY_HUBS, "count[0,200](recall(id == s.id) at all) == 1", 1 << 19);
    run.sealAt(OWNER, events(SALE, 0, 1));
    run.idle(40);
    run.delayOfTheMemberMs = 2_500;
    run.sealAt(OWNER, events(SALE, 1, 2));
    run.idle(15);
    run.sealAt(OWNER, events(SALE, 2, 3));
    run.idle(50);
    run.sealAt(MEMBER, events(RECALL, 0, 3));
    run.idle(300);

    assertThat(run.verdicts).hasSize(3).containsOnly(Verdict.MET);
  }

  @Test
  void aMemberThatWasCutOffIsAskedAgainForTheRowsThatCameMeanwhile() {
    var run = new Group(MANY_HUBS, "count[0,300](recall(id == s.id) at all) == 1", 1 << 19);
    run.sealAt(OWNER, events(SALE, 0, 1));
    run.idle(40);
    run.isTheMemberCutOff = true;
    for (int id = 1; id <= 5; id++) {
      run.sealAt(OWNER, events(SALE, id, id + 1));
      run.idle(25);
    }
    run.sealAt(MEMBER, events(RECALL, 0, 6));
    run.idle(10);
    run.isTheMemberCutOff = false;
    run.idle(320);

    assertThat(run.verdicts).hasSize(6).containsOnly(Verdict.MET);
  }

  @ParameterizedTest(name = "with {0} hubs")
  @ValueSource(ints = {FEW_HUBS, MANY_HUBS})
  void successorsGoOnFilteringAndMissNoEarlierRow(int hubs) {
    var run = new Group(hubs, ENDLESS, Durability.USUAL_ROWS_OF_A_SHARE);
    run.sealAt(OWNER, events(SALE, 0, 50));
    run.idle(40);
    KEEPERS.forEach(run::restart);
    run.idle(20);
    run.restart(MEMBER);

    assertThat(run.bytesOfNoise()).isLessThan(QUIET_BYTES);
    run.sealAt(MEMBER, events(RECALL, 0, 50));
    run.idle(5);
    assertThat(run.verdicts).hasSize(50).containsOnly(Verdict.MET);
  }

  @Test
  void afterABurstOfRowsAKeeperFiltersAgain() {
    var run = new Group(FEW_HUBS, ENDLESS, Durability.USUAL_ROWS_OF_A_SHARE);
    run.sealAt(OWNER, events(SALE, 0, 5_000));
    run.idle(40);
    long before = run.bytes;
    run.noise(10);
    long ofAllKeys = run.bytes - before;

    assertThat(ofAllKeys).isGreaterThan(4 * QUIET_BYTES);
    assertThat(run.bytesOfNoise()).isLessThan(2 * QUIET_BYTES);
    run.sealAt(MEMBER, events(RECALL, 0, 5_000));
    run.idle(5);
    assertThat(run.verdicts).hasSize(5_000).containsOnly(Verdict.MET);
  }

  @Test
  void aLargeClusterDividesAGroupWhoseFilterCostsTooMuch() {
    // These rows are too few to have it divided for their own sake.
    var run = new Group(MANY_HUBS, ENDLESS, 1_000);
    IntStream.range(0, 100).forEach(at -> run.sealAt(OWNER, events(SALE, 40 * at, 40 * at + 40)));
    run.idle(40);

    assertThat(IntStream.range(0, NODES).filter(node -> run.obligationsAt(node) > 0).count())
        .isGreaterThanOrEqualTo(Share.MOST_PARTS);
    run.sealAt(MEMBER, events(RECALL, 0, 4_000));
    run.idle(5);
    assertThat(run.verdicts).hasSize(4_000).containsOnly(Verdict.MET);
  }

  private static List<Event> events(int type, int first, int end) {
    return LongStream.range(first, end).mapToObj(id -> event(type, id)).toList();
  }

  private static Event event(int type, long id) {
    return new Event(type, new long[] {id, 0}, Event.NO_TEXTS);
  }

  /** Its instances go to the store at an age of ten epochs. */
  private static final class Group implements Conditions {
    final List<Verdict> verdicts = new ArrayList<>();

    /** These two are of what nodes send each other. */
    final Set<Set<Integer>> links = new HashSet<>();

    long bytes;
    int delayOfTheMemberMs = 2;
    boolean isTheMemberCutOff;

    private final VirtualCluster cluster;
    private final int rowsOfAShare;
    private final Random random = new Random(0);
    private long epoch;
    private long term;

    Group(int hubs, String formula, int rowsOfAShare) {
      this.rowsOfAShare = rowsOfAShare;
      var topology =
          new Topology(IntStream.range(0, NODES).mapToObj(node -> "n" + node).toList(), Map.of());
      String rules =
          """
          event sale(id: int, lot: int)
          event recall(id: int, lot: int)
          event repair(id: int)
          state recalled(id) from recall to repair
          rule r on s: sale at all expect
          """
              + formula;
      var layout =
          new Layout(IntStream.range(0, NODES).mapToObj(node -> node % hubs).toList(), hubs);
      cluster =
          new VirtualCluster(
              new VirtualCluster.Plan(
                  Rules.compile(rules, topology), layout, Tuning.DEFAULT, 0, false),
              new VirtualTime(),
              this,
              (_, _, _, _, verdict, _) -> verdicts.add(verdict));
      cluster.start();
      cluster.runFor(1_000);
    }

    void seal(IntFunction<List<Event>> eventsOf) {
      for (int node = 0; node < NODES; node++) {
        cluster.save(node, Batch.sealed(epoch, eventsOf.apply(node)));
      }
      epoch++;
      cluster.runFor(100);
    }

    void sealAt(int busy, List<Event> events) {
      seal(node -> node == busy ? events : List.of());
    }

    void idle(int epochs) {
      IntStream.range(0, epochs).forEach(_ -> seal(_ -> List.of()));
    }

    /** Every node has recalls of what was never sold. */
    void noise(int epochs) {
      IntStream.range(0, epochs)
          .forEach(_ -> seal(_ -> random.longs(NOISE).mapToObj(id -> event(RECALL, id)).toList()));
    }

    /** In a hundred epochs, after as many in which things settle. */
    long bytesOfNoise() {
      noise(100);
      long before = bytes;
      noise(100);
      return bytes - before;
    }

    void restart(int node) {
      cluster.leader(node).orElseThrow().stop();
      cluster.lead(new Address(node, 0), ++term);
    }

    long workOf(int node) {
      return cluster.leader(node).orElseThrow().monitor().workDone();
    }

    int obligationsAt(int node) {
      return cluster.stores().of(node).rows(Table.OBLIGATIONS);
    }

    @Override
    public long durableAgeEpochs() {
      return 10;
    }

    @Override
    public int rowsOfAShare() {
      return rowsOfAShare;
    }

    @Override
    public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
      boolean isBetweenNodes = from.participant() < NODES && to.participant() < NODES;
      boolean isOfTheMember =
          isBetweenNodes && (from.participant() == MEMBER || to.participant() == MEMBER);
      if (isBetweenNodes) {
        bytes += packet.length;
        links.add(Set.of(from.participant(), to.participant()));
      }
      if (!isOfTheMember || !isTheMemberCutOff) {
        arriveAfterMs.accept(isOfTheMember ? delayOfTheMemberMs : 2);
      }
    }
  }
}
