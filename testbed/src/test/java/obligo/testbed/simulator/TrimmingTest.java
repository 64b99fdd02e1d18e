package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/** Journals keep little more than the rules can read. */
class TrimmingTest {
  @Test
  void aStepAtALargeGroupThatIsDecidedAtOnceHoldsNoJournalBack() {
    var run =
        new StoringCluster(
            """
            rule screened on h: auth at a expect some[0,9000] p: capture(id == h.id) at b
              then once[0,50] leg(ref == p.ref) at all
            """) {
          @Override
          public int fewNodes() {
            return 2;
          }
        };
    run.seal(A, events(AUTH, 0, 20));
    for (int id = 0; id < 3; id++) {
      run.idle(31);
      run.seal(C, events(LEG, id, id + 1));
      run.seal(B, events(CAPTURE, id, id + 1));
    }
    run.idle(2_000);

    assertThat(run.verdicts).hasSize(3).containsOnly(Verdict.MET);
    assertThat(run.cluster.journal(C).first()).isGreaterThan(1_000);

    run.seal(C, events(LEG, 3, 19));
    run.seal(B, events(CAPTURE, 3, 20));
    run.idle(100);
    assertThat(run.verdicts).hasSize(19).containsOnly(Verdict.MET);
  }

  @Test
  void aLongLookBackSpansFewCheckpointsOfAChangingState() {
    int lookBack = 6_000;
    var run =
        new StoringCluster(
            """
            state frozen(id) from capture to leg
            rule was_frozen on h: auth at a expect once[0,%d] frozen(id == h.id) at b
            """
                .formatted(lookBack));
    Set<ByteBuffer> checkpoints = new HashSet<>();
    while (run.epoch < 2 * lookBack + 1_000) {
      long id = run.epoch;
      run.seal(B, events(CAPTURE, id, id + 1));
      run.seal(B, events(LEG, id, id + 1));
      run.cluster.journal(B).checkpoint().map(ByteBuffer::wrap).ifPresent(checkpoints::add);
    }

    assertThat(checkpoints.size()).isBetween(3, 6);
    assertThat(run.epoch - run.cluster.journal(B).first()).isLessThan(lookBack * 5 / 4 + 1_000);

    run.restart(B);
    long frozenLongAgo = run.epoch - lookBack + 10;
    run.seal(A, events(AUTH, frozenLongAgo, frozenLongAgo + 2));
    run.idle(100);
    assertThat(run.verdicts).containsExactlyInAnyOrder(Verdict.MET, Verdict.BROKEN);
  }
}
