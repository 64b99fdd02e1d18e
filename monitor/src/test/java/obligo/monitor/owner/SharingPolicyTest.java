package obligo.monitor.owner;

import static obligo.monitor.plan.SamplePlans.PLANS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import obligo.monitor.plan.Join;
import org.junit.jupiter.api.Test;

class SharingPolicyTest {
  private final Join join = PLANS.version(1).query(0).join();
  private final SharingPolicy policy = new SharingPolicy();

  @Test
  void aJoinWhoseKeysNeverRepeatIsOnlySampledUntilOneDoes() {
    assertThat(triesOf(500)).isEqualTo(500);
    triesOf(1_000);
    assertThat(triesOf(1_600)).isEqualTo(100);

    policy.found(join);

    assertThat(triesOf(500)).isEqualTo(500);
  }

  private long triesOf(int requests) {
    return IntStream.range(0, requests).filter(_ -> policy.isWorthTrying(join)).count();
  }
}
