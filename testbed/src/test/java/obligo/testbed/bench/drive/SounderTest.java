package obligo.testbed.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Placement;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.Settings;
import obligo.testbed.bench.check.Late;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.bench.plan.Schedule;
import obligo.testbed.bench.results.Weather;
import org.junit.jupiter.api.Test;

class SounderTest {
  private static final Phases PHASES = new Phases(140, 40);

  @Test
  void aMachineWhoseClockIsBehindTakesTheTimeOfTheFirst() throws Exception {
    List<Machine> machines =
        List.of(Machine.parse("m,x,127.0.0.1"), Machine.parse("n,x,127.0.0.1"));
    var homes = Placement.spread(List.of("a", "b"), Set.of(), machines);
    Deployment deployment = Placement.plan("", homes, machines, Settings.DEFAULT, PortPlan.free());
    Schedule right = new Schedule(Instant.now().plusSeconds(600));

    try (var _ = new Sounder(deployment, "m", right);
        var behind = new Sounder(deployment, "n", right.delayedBy(7_000_000_000L))) {
      Schedule agreed = behind.agree();

      assertThat(behind.reading(PHASES).clockOffsetMs()).isBetween(-7100.0, -6900.0);
      assertThat(agreed.millisSinceEnd(0) - right.millisSinceEnd(0)).isBetween(-1000L, 1000L);
    }
  }

  @Test
  void aSilenceWhileTheDriverDidNotRunIsNotHeldAgainstTheNetwork() {
    var outages = List.of(new Outage("n", "m", 6_050, 300, 0), new Outage("m", "m", 6_060, 280, 0));

    var weather = Weather.of(PHASES, List.of(new Sounder.Reading("m", 0.0, outages)), List.of());

    assertThat(weather.outages()).isZero();
  }

  @Test
  void onlyVerdictsUnderWayDuringAnOutageAreSaidToMeetIt() {
    var reading = new Sounder.Reading("m", 0.0, List.of(new Outage("n", "m", 6_050, 300, 15)));
    List<Late> late =
        List.of(new Late("a", 3, 700, 55, 0, 50, 0), new Late("a", 40, 700, 70, 0, 65, 0));

    Weather weather = Weather.of(PHASES, List.of(reading), late);

    assertThat(weather.lateInOutages()).isEqualTo(3);
    assertThat(weather.epochsInOutages()).isEqualTo(0.08);
  }
}
