package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** Node a has many open holds at node s, and a quick rule runs between the same two. */
class FailoverTest {
  private static final int A = 0;
  private static final int S = 1;
  private static final int T = 2;
  private static final int HOLD = 0;
  private static final int PING = 1;
  private static final int PONG = 2;
  private static final int CAPTURE = 3;
  private static final int HOLDS_AN_EPOCH = 200;
  private static final int LOADED_EPOCHS = 300;

  /** Processors and budgets are this many times smaller than usual, as the holds are fewer. */
  private static final int SCALE = 100;

  private static final String RULES =
      """
      event hold(id: int, n: int)
      event ping(id: int, n: int)
      event pong(id: int, n: int)
      event capture(id: int, n: int)
      rule quick on p: ping at a expect eventually[0,2] pong(id == p.id) at s
      rule long on h: hold at a expect eventually[0,864000] capture(id == h.id) at s
      """;

  private final int[] verdicts = new int[2];

  private int settlersPauseMs;
  private long heapBytes = 3L << 30;
  private long successorsHeapBytes = heapBytes;
  private int capturesJudgedInMs = 3_000;
  private boolean isTGone;

  @Test
  void anOwnersFailoverHardlyDelaysAnUnrelatedRule() {
    failOver(A);
  }

  @Test
  void norDoesItsSettlers() {
    failOver(S);
  }

  /** Its successor has had no watermark yet when it first looks for nodes that are far behind. */
  @Test
  void norDoesAnOwnersWhoseSettlerIsSlowToAnswerAtFirst() {
    settlersPauseMs = 700;
    failOver(A);
  }

  @Test
  void norDoesAnOwnersWhoseSuccessorHasNoRoomForTheOldInstances() {
    successorsHeapBytes = 32L << 20;
    failOver(A);
  }

  /** The holds are over four times the room. */
  @Test
  void aSuccessorWithNoRoomKeepsUpWithNewEpochsAndJudgesTheOldInstancesInTurns() {
    successorsHeapBytes = 32L << 20;
    capturesJudgedInMs = 150_000;
    failOver(A);
  }

  /** With node t alive, they take 35 s. */
  @Test
  void aNodeThatIsGoneDoesNotSlowTheRecoveryOfWhatWaitsForAnother() {
    VirtualCluster cluster =
        start(
            RULES + "rule other on p: pong at a expect eventually[0,864000] ping(id == p.id) at t",
            List.of("a", "s", "t"));
    for (int epoch = 0; epoch < LOADED_EPOCHS + 600; epoch++) {
      long first = (long) epoch * HOLDS_AN_EPOCH;
      var events = new ArrayList<>(SmallCluster.events(PONG, 50, i -> first + i));
      if (epoch < LOADED_EPOCHS) {
        events.addAll(SmallCluster.events(HOLD, HOLDS_AN_EPOCH, i -> first + i));
      }
      cluster.save(A, Batch.sealed(epoch, events));
      cluster.save(T, Batch.sealed(epoch, List.of()));
      if (epoch == LOADED_EPOCHS) {
        isTGone = true;
        cluster.lead(new Address(A, 0), 1);
      }
      cluster.save(S, epoch == LOADED_EPOCHS ? captures(epoch) : Batch.sealed(epoch, List.of()));
      cluster.runFor(100);
    }

    assertThat(verdicts[1]).isEqualTo(LOADED_EPOCHS);
  }

  /** The holds are asked of a group, and so through the hub. */
  @Test
  void openInstancesAreJudgedSoonAfterTheirHubFailsOver() {
    VirtualCluster cluster =
        start(RULES.replace("h.id) at s", "h.id) at all"), List.of("a", "s", "t", "u", "v"));
    int holds = 0;
    for (int epoch = 0; epoch < 230; epoch++) {
      long first = holds;
      int fresh = epoch < 200 ? 10 : 0;
      holds += fresh;
      if (epoch == 205) {
        cluster.lead(new Address(cluster.plan().layout().hub(0), 1), 2);
      }
      cluster.save(A, Batch.sealed(epoch, SmallCluster.events(HOLD, fresh, i -> first + i)));
      int captures = epoch == 206 ? holds / 10 : 0;
      cluster.save(S, Batch.sealed(epoch, SmallCluster.events(CAPTURE, captures, i -> 10L * i)));
      for (int node = T; node < 5; node++) {
        cluster.save(node, Batch.sealed(epoch, List.of()));
      }
      cluster.runFor(100);
    }

    assertThat(verdicts[1]).isEqualTo(holds / 10);
  }

  private void failOver(int victim) {
    VirtualCluster cluster = start(RULES, List.of("a", "s"));
    int epoch = 0;
    for (; epoch < LOADED_EPOCHS; epoch++) {
      long first = (long) epoch * HOLDS_AN_EPOCH;
      cluster.save(
          A, Batch.sealed(epoch, SmallCluster.events(HOLD, HOLDS_AN_EPOCH, i -> first + i)));
      cluster.save(S, Batch.sealed(epoch, List.of()));
      cluster.runFor(100);
    }
    int mostBehind = 0;
    for (int pings = 0; pings < 700; pings++, epoch++) {
      if (pings == 200) {
        heapBytes = successorsHeapBytes;
        cluster.lead(new Address(victim, 0), 1);
        cluster.leader(S).orElseThrow().pause(settlersPauseMs);
      }
      long id = epoch;
      cluster.save(A, Batch.sealed(epoch, SmallCluster.events(PING, 1, _ -> id)));
      cluster.save(S, Batch.sealed(epoch, SmallCluster.events(PONG, 1, _ -> id)));
      cluster.runFor(100);
      mostBehind = pings < 200 ? 0 : Math.max(mostBehind, pings - verdicts[0]);
    }
    cluster.save(S, captures(epoch));
    cluster.runFor(capturesJudgedInMs);

    assertThat(mostBehind).isLessThan(25);
    assertThat(verdicts).containsExactly(700, LOADED_EPOCHS);
  }

  /** One for the first hold of each epoch. */
  private static Batch captures(int epoch) {
    return Batch.sealed(
        epoch, SmallCluster.events(CAPTURE, LOADED_EPOCHS, i -> i * HOLDS_AN_EPOCH));
  }

  private VirtualCluster start(String text, List<String> nodes) {
    var rules = Rules.compile(text, new Topology(nodes, Map.of()));
    var layout = new Layout(Collections.nCopies(nodes.size(), 0), 1);
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(rules, layout, Tuning.DEFAULT, 0, false),
            new VirtualTime(),
            new Conditions() {
              @Override
              public void carry(Address from, Address to, byte[] packet, LongConsumer arrive) {
                if (!isTGone || (from.participant() != T && to.participant() != T)) {
                  arrive.accept(0);
                }
              }

              @Override
              public Capacity capacityOf(Address seat) {
                return new Capacity(
                    1_500.0 * SCALE, 0, 0, Double.POSITIVE_INFINITY, Long.MAX_VALUE);
              }

              @Override
              public Budget budget() {
                return new Budget(heapBytes, 1_000_000 / SCALE);
              }
            },
            (rule, _, _, _, _, _) ->
                verdicts[rules.rules().get(rule).name().equals("quick") ? 0 : 1]++);
    cluster.start();
    cluster.runFor(1_000);
    return cluster;
  }
}
