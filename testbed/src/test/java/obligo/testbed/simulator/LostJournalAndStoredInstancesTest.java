package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node loses its journal, and ends as a gap epochs of which it had told a part. Stored instances
 * must not take the rest for silence.
 */
class LostJournalAndStoredInstancesTest {
  private static final int WITH_KEEPERS = 1;
  private static final String STATE_RULE =
      """
      state frozen(id) from capture to leg
      rule r on x: auth at a expect always[0,300] not frozen(id == x.id) at PLACE
      """;

  /** One of the three is no keeper. */
  @ParameterizedTest
  @ValueSource(ints = {A, B, C})
  void anEventWhoseKeyWasFedAndWhoseFieldsWereLostIsNotAbsent(int lost) {
    var nodes =
        new Nodes(
            "rule r on x: auth at all expect always[0,60] not capture(id == x.id, ref >= x.ref) at all",
            WITH_KEEPERS);
    nodes.seal(lost == A ? B : A, events(AUTH, 1, 2));
    nodes.idle(30);

    nodes.deaf = lost;
    nodes.seal(lost, events(CAPTURE, 1, 2));
    nodes.idle(1);
    nodes.cluster.runFor(300);
    nodes.cluster.loseDisk(lost);
    nodes.deaf = -1;
    nodes.returnWithAGap(lost, 0);
    nodes.idle(100);

    assertThat(nodes.verdicts).singleElement().isNotEqualTo(Verdict.MET);
  }

  @ParameterizedTest
  @CsvSource({
    "b, 8, 1, false", "all, 8, 1, false", "all, 1, 1, false", "all, 1, 2, false",
    "b, 8, 1, true", "all, 8, 1, true", "all, 1, 1, true", "all, 1, 2, true"
  })
  void aStateThatChangedInTheLostEpochsIsUnknown(
      String place, int fewNodes, int lost, boolean doOthersRestart) {
    var nodes = new Nodes(STATE_RULE.replace("PLACE", place), fewNodes);
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.idle(130);

    nodes.stop(lost);
    nodes.seal(lost, events(CAPTURE, 1, 2));
    nodes.idle(3);
    nodes.cluster.loseDisk(lost);
    if (doOthersRestart) {
      IntStream.of(A, B, C).filter(node -> node != lost).forEach(nodes::restart);
    }
    nodes.returnWithAGap(lost, 0);
    nodes.idle(300);

    assertThat(nodes.verdicts).containsExactly(Verdict.UNDECIDED);
  }

  @ParameterizedTest
  @CsvSource({"b, 8", "all, 8", "all, 1"})
  void soIsOneWhoseNodeReturnsWithAnOldDisk(String place, int fewNodes) {
    var nodes = new Nodes(STATE_RULE.replace("PLACE", place), fewNodes);
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.idle(30);
    Runnable putBack = nodes.cluster.copyDisk(B);
    long copiedIn = nodes.epoch;
    nodes.idle(100);

    nodes.stop(B);
    nodes.seal(B, events(CAPTURE, 1, 2));
    nodes.idle(3);
    putBack.run();
    List.of(A, C).forEach(nodes::restart);
    nodes.returnWithAGap(B, copiedIn);
    nodes.idle(300);

    assertThat(nodes.verdicts).containsExactly(Verdict.UNDECIDED);
  }

  /** The rows are asked again from the slowest member's epoch, so the news looks like a repeat. */
  @ParameterizedTest
  @ValueSource(ints = {B, C})
  void soIsOneOfAKeeperWhileAnotherMemberIsBehind(int lost) {
    var nodes = new Nodes(STATE_RULE.replace("PLACE", "all").replace("300", "135"), WITH_KEEPERS);
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.idle(30);
    long stalledIn = nodes.epoch;
    IntStream.range(0, 100).forEach(_ -> nodes.sealAllButA(lost, List.of()));

    nodes.stop(lost);
    nodes.sealAllButA(lost, events(CAPTURE, 1, 2));
    IntStream.range(0, 10).forEach(_ -> nodes.sealAllButA(lost, List.of()));
    nodes.cluster.loseDisk(lost);
    nodes.cluster.save(lost, nodes.gapFrom(0));
    nodes.restart(lost);
    nodes.cluster.runFor(5_000);
    LongStream.range(stalledIn, nodes.epoch)
        .forEach(epoch -> nodes.cluster.save(A, Batch.sealed(epoch, List.of())));
    nodes.idle(300);

    assertThat(nodes.verdicts).containsExactly(Verdict.UNDECIDED);
  }

  @ParameterizedTest
  @CsvSource({"b, 8", "all, 8", "all, 1"})
  void aStateThatIsSetAfterTheGapDecides(String place, int fewNodes) {
    var nodes = new Nodes(STATE_RULE.replace("PLACE", place), fewNodes);
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.idle(130);

    nodes.stop(B);
    nodes.seal(B, events(LEG, 1, 2));
    nodes.cluster.loseDisk(B);
    List.of(A, C).forEach(nodes::restart);
    nodes.returnWithAGap(B, 0);
    nodes.seal(B, events(CAPTURE, 1, 2));
    nodes.idle(300);

    assertThat(nodes.verdicts).containsExactly(Verdict.BROKEN);
  }

  private static final class Nodes extends StoringCluster {
    private final int fewNodes;

    /** This node hears nothing. */
    int deaf;

    Nodes(String rules, int fewNodes) {
      this.fewNodes = fewNodes;
      deaf = -1;
      super(rules);
    }

    @Override
    public int fewNodes() {
      return fewNodes;
    }

    @Override
    public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
      if (to.participant() != deaf) {
        super.carry(from, to, packet, arriveAfterMs);
      }
    }

    void returnWithAGap(int node, long from) {
      restart(node);
      cluster.runFor(2_000);
      cluster.save(node, gapFrom(from));
    }

    Batch gapFrom(long first) {
      return new Batch(first, 0, List.of(), Batch.End.GAP, epoch - 1, false, false);
    }

    void sealAllButA(int busyNode, List<Event> events) {
      for (int node : List.of(B, C)) {
        cluster.save(node, Batch.sealed(epoch, node == busyNode ? events : List.of()));
      }
      epoch++;
      cluster.runFor(100);
    }
  }
}
