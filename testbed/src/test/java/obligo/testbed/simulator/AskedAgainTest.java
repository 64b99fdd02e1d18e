package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An obligation that is asked a second time among healthy nodes must not pay its waits twice. */
class AskedAgainTest {
  /** Five epochs, less what it takes to save an epoch and to commit and serve a verdict. */
  private static final long MOST_MS = 380;

  /** A wait for a turn, a round and a record, with nothing asked twice. */
  private static final long USUAL_MS = 280;

  private static final int LINK_MS = 20;
  private static final int PAY = 0;
  private static final int HOLD = 1;
  private static final Topology TOPOLOGY =
      new Topology(List.of("a", "b", "c"), Map.of("back", List.of("b", "c")));

  private VirtualTime time = new VirtualTime();
  private long lastVerdictMs;
  private int verdicts;

  @ParameterizedTest
  @ValueSource(strings = {"b", "back"})
  void aStragglerIsOnTimeWheneverItsMatchComes(String place) {
    for (int epoch = 76; epoch < 90; epoch++) {
      var cluster = start("eventually[0,200] hold(k == p.k) at " + place, Tuning.ADAPTIVE);
      pass(cluster, events(PAY, 0, 40), events(HOLD, 1, 40));
      idle(cluster, epoch - 1);
      assertThat(delayOf(cluster, List.of(), events(HOLD, 0, 1)))
          .as("a match in epoch %d", epoch)
          .isBetween(0L, USUAL_MS);
      assertThat(verdicts).isEqualTo(40);
    }
  }

  @Test
  void aLedgerThatLeapsAheadDoesNotMakeTheOthersLookAbsent() {
    for (int window = 16; window < 28; window++) {
      var cluster = start("eventually[0," + window + "] hold(k == p.k) at back", Tuning.ADAPTIVE);
      cluster.save(0, new Batch(0, 0, events(PAY, 0, 1), Batch.End.SEAL, 200, false, false));
      idle(cluster, window);
      assertThat(delayOf(cluster, List.of(), List.of()))
          .as("a window of %d", window)
          .isBetween(0L, USUAL_MS);
    }
  }

  @Test
  void aFalseMatchCostsOneRoundTrip() {
    var cluster = start("once[0,20] hold(k == p.k) at b", /* fingerprintBits= */ 1);
    for (int key = 0; key < 1_600; key += 200) {
      assertThat(delayOf(cluster, events(PAY, key, key + 200), events(HOLD, key + 100, key + 200)))
          .isBetween(0L, MOST_MS);
    }
    assertThat(verdicts).isEqualTo(1_600);
  }

  /** From the end of the epoch that has these events until the last verdict. */
  private long delayOf(VirtualCluster cluster, List<Event> atA, List<Event> atB) {
    long endedMs = time.nowMs();
    pass(cluster, atA, atB);
    idle(cluster, 10);
    return lastVerdictMs - endedMs;
  }

  /** Their keys are far apart, and so are no series. */
  private static List<Event> events(int type, int firstKey, int endKey) {
    return IntStream.range(firstKey, endKey)
        .mapToObj(key -> new Event(type, new long[] {(long) key << 32}, Event.NO_TEXTS))
        .toList();
  }

  private static void idle(VirtualCluster cluster, int epochs) {
    for (int left = epochs; left > 0; left--) {
      pass(cluster, List.of(), List.of());
    }
  }

  private static void pass(VirtualCluster cluster, List<Event> atA, List<Event> atB) {
    long epoch = cluster.journal(1).position().epoch();
    if (cluster.journal(0).position().epoch() == epoch) {
      cluster.save(0, Batch.sealed(epoch, atA));
    }
    cluster.save(1, Batch.sealed(epoch, atB));
    cluster.save(2, Batch.sealed(epoch, List.of()));
    cluster.runFor(Ledger.EPOCH_MS);
  }

  private VirtualCluster start(String body, int fingerprintBits) {
    RuleSet rules =
        Rules.compile(
            "event pay(k: int) event hold(k: int) rule r on p: pay at a expect " + body, TOPOLOGY);
    var farApart =
        new Conditions() {
          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
            arriveAfterMs.accept(LINK_MS);
          }
        };
    var tuning = new Tuning(100, fingerprintBits, 300);
    time = new VirtualTime();
    verdicts = 0;
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(rules, new Layout(List.of(0, 0, 0), 1), tuning, 1, false),
            time,
            farApart,
            (_, _, _, _, _, _) -> {
              verdicts++;
              lastVerdictMs = time.nowMs();
            });
    cluster.start();
    cluster.runFor(2_000);
    return cluster;
  }
}
