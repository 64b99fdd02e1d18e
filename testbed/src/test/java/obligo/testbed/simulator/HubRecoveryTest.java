package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.engine.session.SessionMeter;
import obligo.golden.KnownBug;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.protocol.Obligations;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a fault costs a hub must not grow with the size of a group. Each node has a few sales in
 * each epoch, and one sale of each epoch is recalled at the last node.
 */
class HubRecoveryTest {
  private static final int NODES = 16;
  private static final int HUB = NODES;
  private static final int SALES = 4;
  private static final int SALE = 0;
  private static final int RECALL = 1;
  private static final int RELEASE = 2;
  private static final String EVENTS =
      """
      event sale(id: int)
      event recall(id: int)
      event release(id: int)
      state recalled(id) from recall to release
      """;

  private final AtomicLong copies = new AtomicLong();
  private final int[] verdicts = new int[Verdict.values().length];
  private final List<String> lateMatches = new ArrayList<>();

  @SuppressWarnings("NullAway.Init") // Each test starts its own.
  private VirtualCluster cluster;

  private int epoch;
  private Capacity capacity = Capacity.UNLIMITED;

  /** How many other items each node recalls and releases by turns, an epoch at a time. */
  private int churn;

  @ParameterizedTest
  @ValueSource(strings = {"recall", "recalled"})
  void anAbsenceOfTheLogCostsFewCopies(String atom) {
    start("always[0,5] not " + atom, Tuning.DEFAULT, 3L << 30);
    run(50);
    cluster.leader(HUB).orElseThrow().pause(60_000);
    run(600);
    copies.set(0);
    run(100);

    assertRightThrough(epoch - 10);
    assertThat(copies.get()).isLessThan(600L * NODES * SALES);
  }

  /** A stand-in goes by this to keep its lead. */
  @Test
  void theHubAndItsNodesSayThatTheyAreCatchingUpOnlyWhileTheyAre() {
    start("always[0,5] not recall", Tuning.DEFAULT, 3L << 30);
    run(50);
    assertThat(catchingUp()).isEmpty();

    cluster.leader(HUB).orElseThrow().pause(60_000);
    run(610);
    assertThat(catchingUp()).contains(0, HUB);

    run(150);
    assertThat(catchingUp()).isEmpty();
  }

  /** Its successor could get no lease. */
  @Test
  void soDoesANodeWhileItsHubLogsNothing() {
    start("always[0,5] not recall", Tuning.DEFAULT, 3L << 30);
    run(50);

    cluster.leader(HUB).orElseThrow().pause(60_000);
    run(30);

    assertThat(catchingUp()).contains(0);
  }

  /** The members have shed the state's past, and most of its changes are of a few busy keys. */
  @Test
  void soDoesAnAbsenceWhileAStateOutgrowsItsShareOfTheHeap() {
    churn = 200;
    start("always[0,5] not recalled", Tuning.DEFAULT, 40L << 20);
    run(50);
    cluster.leader(HUB).orElseThrow().pause(60_000);
    run(600);
    copies.set(0);
    run(100);

    assertRightThrough(epoch - 10);
    assertThat(copies.get()).isLessThan(600L * NODES * SALES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"recall", "recalled"})
  void soDoesARestartOfEverything(String atom) {
    start("always[0,500] not " + atom, Tuning.DEFAULT, 3L << 30);
    run(450);
    copies.set(0);
    for (int participant = 0; participant <= HUB; participant++) {
      cluster.lead(new Address(participant, 0), 1);
    }
    run(150);

    assertRightThrough(epoch - 510);
    assertThat(copies.get()).isLessThan(450L * NODES * SALES);
  }

  /** They are five to seven epochs late, so any change of timing may tip it. */
  @Test
  @KnownBug(value = "H1", fails = "to be greater than or equal to: 945", race = true)
  void onBusyCoresNewEpochsAreOnTimeFiveSecondsAfterARestartOfEverything() {
    restartEverythingOnBusyCores();
    run(50);

    assertThat(verdicts[Verdict.BROKEN.ordinal()]).isGreaterThanOrEqualTo(epoch - 5);
  }

  @Test
  void theyDoNotWaitBehindTheOldInstances() {
    restartEverythingOnBusyCores();
    run(40);

    for (int second = 0; second < 10; second++) {
      run(10);
      assertThat(verdicts[Verdict.BROKEN.ordinal()]).isGreaterThanOrEqualTo(epoch - 20);
    }
  }

  /** The hub is a fifth busy, and must first be asked again about 90 s of open instances. */
  private void restartEverythingOnBusyCores() {
    capacity = new Capacity(300_000, 30_000, 100, 200, 8 << 20);
    start("always[0,1000] not recall", Tuning.DEFAULT, 3L << 30);
    run(900);
    for (int participant = 0; participant <= HUB; participant++) {
      cluster.lead(new Address(participant, 0), 1);
    }
  }

  /** The hub's heap has room for one and a half obligations an instance. */
  @Test
  void nodesThatComeBackOneByOneLeaveTheHubOneObligationAnInstance() {
    start("always[0,600] not recall", Tuning.DEFAULT, 140L << 20);
    run(400);
    for (int participant = 0; participant <= HUB; participant++) {
      cluster.lead(new Address(participant, 0), 1);
    }
    for (int node = 0; node < 4; node++) {
      cluster.leader(node).orElseThrow().pause(9_000 + 3_000 * node);
    }
    run(350);

    assertRightThrough(epoch - 610);
  }

  /** With no rendezvous every member must be asked, but only so many copies fit at a time. */
  @Test
  void copiesThatCannotBeAvoidedAreMadeAsThereIsRoom() {
    var asking = Tuning.DEFAULT;
    long heapBytes = 140L << 20;
    start("always[0,5] not recall", asking, heapBytes);
    run(50);
    cluster.leader(HUB).orElseThrow().pause(40_000);
    run(399);
    long most = 0;
    for (int left = 150; left > 0; left--) {
      copies.set(0);
      run(1);
      most = Math.max(most, copies.get());
    }

    assertRightThrough(epoch - 10);
    assertThat(150 * most).isLessThan(heapBytes / 8);
  }

  private List<Integer> catchingUp() {
    return IntStream.rangeClosed(0, HUB)
        .filter(each -> cluster.leader(each).orElseThrow().monitor().isCatchingUp())
        .boxed()
        .toList();
  }

  private void start(String formula, Tuning tuning, long heapBytes) {
    var topology =
        new Topology(IntStream.range(0, NODES).mapToObj("n%02d"::formatted).toList(), Map.of());
    String rule = "rule sound on s: sale at all expect " + formula + "(id == s.id) at all";
    var conditions =
        new Conditions() {
          @Override
          public Budget budget() {
            return new Budget(heapBytes, 100_000);
          }

          @Override
          public Capacity capacityOf(Address seat) {
            return capacity;
          }

          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
            arriveAfterMs.accept(2);
          }

          @Override
          public SessionMeter listenerOf(Address seat) {
            return new SessionMeter() {

              @Override
              public void wroteObligations(Obligations batch, boolean isToAHub, int bytes) {
                copies.addAndGet(seat.participant() == HUB ? batch.size() : 0);
              }

              @Override
              public void lateMatch(String what) {
                lateMatches.add(what);
              }
            };
          }
        };
    var layout = new Layout(Collections.nCopies(NODES, 0), 1);
    cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(
                Rules.compile(EVENTS + rule, topology), layout, tuning, 0, false),
            new VirtualTime(),
            conditions,
            (_, _, _, _, verdict, _) -> verdicts[verdict.ordinal()]++);
    cluster.start();
    cluster.runFor(1_000);
  }

  private void run(int epochs) {
    for (int end = epoch + epochs; epoch < end; epoch++) {
      for (int node = 0; node < NODES; node++) {
        List<Event> events = new ArrayList<>();
        for (int sale = 0; sale < SALES; sale++) {
          events.add(event(SALE, idOf(epoch, node) + sale));
        }
        for (int item = 1; item <= churn; item++) {
          events.add(event((epoch + item) % 2 == 0 ? RECALL : RELEASE, -item));
        }
        if (node == NODES - 1) {
          events.add(event(RECALL, idOf(epoch, 5)));
          events.add(event(RELEASE, idOf(epoch - 3, 5)));
        }
        cluster.save(node, Batch.sealed(epoch, events));
      }
      cluster.runFor(100);
    }
  }

  /** The recalls of all but the last few epochs have been found, and these epochs are over. */
  private void assertRightThrough(int over) {
    assertThat(lateMatches).isEmpty();
    assertThat(verdicts[Verdict.BROKEN.ordinal()]).isBetween(epoch - 5, epoch);
    assertThat(verdicts[Verdict.MET.ordinal()]).isGreaterThan(over * (NODES * SALES - 1));
    assertThat(verdicts[Verdict.UNDECIDED.ordinal()]).isZero();
  }

  private static long idOf(int epoch, int node) {
    return ((long) epoch * NODES + node) * SALES;
  }

  private static Event event(int type, long id) {
    return new Event(type, new long[] {id}, Event.NO_TEXTS);
  }
}
