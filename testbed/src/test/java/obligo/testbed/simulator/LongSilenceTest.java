package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.engine.NodeMonitor;
import obligo.engine.catchup.CatchUpLimits;
import obligo.model.Batch;
import obligo.model.Verdict;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Many short instances that wait for a silent ledger stay out of the store for a while, since they
 * return much faster from the journal. But they do not hold the journal for good.
 */
class LongSilenceTest {
  private static final int AGE_EPOCHS = 100;
  private static final int RATE = 30;

  /** Parked instances may then stay for 360 epochs. */
  private static final int ABSENT_EPOCHS = 4;

  private static final String SHORT_RULE =
      "rule brief on a: auth at a expect eventually[0,5] capture(id == a.id) at b\n";
  private static final String RARE_LASTING_RULE =
      "rule lasting on a: auth(ref == 0) at a expect always[0,864000] not leg(id == a.id) at c";

  @ParameterizedTest
  @ValueSource(strings = {SHORT_RULE, SHORT_RULE + RARE_LASTING_RULE})
  void theyGoToTheStoreOnlyOnceTheSilenceIsLong(String rules) {
    var three = new Three(rules);

    three.runWithoutB(350);
    assertThat(three.inThePendingSet()).isGreaterThanOrEqualTo(RATE * 350L);

    three.runWithoutB(650);
    assertThat(three.inThePendingSet()).isLessThan(RATE * 450L);
    assertThat(three.owner().pending().orElseThrow().firstPendingFrom(0)).isGreaterThan(550);

    three.cluster.save(Three.B, new Batch(0, 0, List.of(), Batch.End.SEAL, 999, false, false));
    three.idle(100);
    assertThat(three.verdicts).hasSize(RATE * 1_000).containsOnly(Verdict.BROKEN);
  }

  private static final class Three extends StoringCluster {
    Three(String rules) {
      super(rules);
    }

    @Override
    public long durableAgeEpochs() {
      return AGE_EPOCHS;
    }

    @Override
    public CatchUpLimits catchUpLimits() {
      CatchUpLimits usual = CatchUpLimits.USUAL;
      return new CatchUpLimits(
          usual.workAStep(),
          usual.instancesASlice(),
          usual.mostBacklog(),
          ABSENT_EPOCHS,
          usual.graceMs(),
          usual.handBackBelow(),
          usual.foldEvery(),
          usual.opensLive(),
          usual.instanceBytes(),
          usual.ofSettler(),
          usual.judgementBytes());
    }

    void runWithoutB(int epochs) {
      for (long end = epoch + epochs; epoch < end; epoch++) {
        cluster.save(A, Batch.sealed(epoch, events(AUTH, RATE * epoch, RATE * (epoch + 1))));
        cluster.save(C, Batch.sealed(epoch, List.of()));
        cluster.runFor(Ledger.EPOCH_MS);
      }
    }

    NodeMonitor owner() {
      return (NodeMonitor) cluster.leader(A).orElseThrow().monitor();
    }

    long inThePendingSet() {
      return owner().pending().orElseThrow().openInstances();
    }
  }
}
