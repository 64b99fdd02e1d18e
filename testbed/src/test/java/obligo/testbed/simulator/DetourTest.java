package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.MonitorStatus;
import obligo.engine.Tuning;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.transport.Address;
import obligo.transport.Relay;
import org.junit.jupiter.api.Test;

/** Links are lost under a steady load, in which node a asks node b. */
class DetourTest implements Conditions {
  private static final String RULES =
      """
      event ping(id: int, n: int)
      event pong(id: int, n: int)
      rule answered on p: ping at a expect eventually[0,2] pong(id == p.id) at b
      """;
  private static final Layout LAYOUT = new Layout(List.of(0, 0), 1);
  private static final Address A = new Address(0, 0);
  private static final Address B = new Address(1, 0);
  private static final Address HUB = hub(0);

  private final Set<List<Address>> lost = new HashSet<>();
  private final VirtualCluster cluster =
      new VirtualCluster(
          new VirtualCluster.Plan(
              Rules.compile(RULES, new Topology(List.of("a", "b"), Map.of())),
              LAYOUT,
              Tuning.DEFAULT,
              0,
              false),
          new VirtualTime(),
          this,
          (_, _, _, _, verdict, _) -> count(verdict));
  private int pingsAnEpoch = 10;
  private int epoch;
  private int met;
  private int relayed;

  @Test
  void aLinkThatIsLostOneWayIsGoneRound() {
    pingsAnEpoch = 40; // So many go to b directly.
    for (List<Address> link :
        List.of(List.of(A, HUB), List.of(HUB, A), List.of(A, B), List.of(B, A))) {
      cluster.start();
      assertPromptAfter(50);
      lost.add(link);

      assertPromptAfter(80);
      lost.clear();
    }
  }

  @Test
  void aMonitorGetsItsLeaseWithoutTheLink() {
    cut(A, HUB);
    cluster.start();

    assertPromptAfter(80);
  }

  @Test
  void anotherRelayIsFoundWhenOneIsLostToo() {
    cluster.start();
    cut(A, HUB);
    assertPromptAfter(80);

    cut(A, hub(1));

    assertPromptAfter(120);
  }

  @Test
  void theHubMayMoveToTheRelayAndBack() {
    cluster.start();
    cut(A, HUB);
    assertPromptAfter(80);

    cluster.lead(hub(1), 1);
    assertPromptAfter(50);
    cluster.lead(HUB, 2);
    assertPromptAfter(80);
  }

  @Test
  void relaysAreUsedOnlyWhileTheLinkIsLost() {
    cluster.start();
    assertPromptAfter(50);
    assertThat(relayed).isZero();
    cut(A, HUB);
    assertPromptAfter(80);

    lost.clear();
    assertPromptAfter(20);
    relayed = 0;
    assertPromptAfter(50);

    assertThat(relayed).isZero();
  }

  @Test
  void aNodeThatReachesNoReplicaOfItsHubSaysHowLittleIsLogged() {
    cluster.start();
    assertPromptAfter(50);
    assertThat(status().loggedThrough()).isGreaterThan(epoch - 15);
    for (int replica = 0; replica < Address.REPLICAS; replica++) {
      cut(A, hub(replica));
    }

    run(100);

    assertThat(status().progressedThrough()).isGreaterThan(status().loggedThrough());
    assertThat(status().loggedThrough()).isLessThan(epoch - 100);
    assertThat(status().unloggedMs()).isGreaterThan(9_000);
  }

  /** So a count of epochs cannot tell whether the log is late. */
  @Test
  void inAFastReplayManyEpochsAreOnTheirWayButNoneForLong() {
    cluster.start();
    assertPromptAfter(50);
    long mostEpochs = 0;

    for (int i = 0; i < 2_000; i++) {
      run(1, 2);
      mostEpochs = Math.max(mostEpochs, status().progressedThrough() - status().loggedThrough());
      assertThat(status().unloggedMs()).isLessThan(500);
    }
  }

  @Override
  public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
    relayed += Relay.takes(packet) ? 1 : 0;
    if (!lost.contains(List.of(from, to))) {
      arriveAfterMs.accept(1);
    }
  }

  private void assertPromptAfter(int epochs) {
    run(epochs);
    for (int i = 0; i < 50; i++) {
      run(1);
      assertThat(met).as("without %s", lost).isGreaterThanOrEqualTo((epoch - 5) * pingsAnEpoch);
    }
  }

  private void run(int epochs) {
    run(epochs, 100);
  }

  private void run(int epochs, int msAnEpoch) {
    for (int end = epoch + epochs; epoch < end; epoch++) {
      long first = (long) epoch * pingsAnEpoch;
      for (int node = 0; node < 2; node++) {
        cluster.save(
            node, Batch.sealed(epoch, SmallCluster.events(node, pingsAnEpoch, i -> first + i)));
      }
      cluster.runFor(msAnEpoch);
    }
  }

  private void count(Verdict verdict) {
    assertThat(verdict).isEqualTo(Verdict.MET);
    met++;
  }

  private MonitorStatus status() {
    return cluster.leader(0).orElseThrow().monitor().status();
  }

  private void cut(Address one, Address other) {
    lost.add(List.of(one, other));
    lost.add(List.of(other, one));
  }

  private static Address hub(int replica) {
    return new Address(LAYOUT.hub(0), replica);
  }
}
