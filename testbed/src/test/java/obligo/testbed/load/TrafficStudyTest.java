package obligo.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import obligo.cli.Obligo;
import org.junit.jupiter.api.Test;

class TrafficStudyTest {
  @Test
  void aWorkloadThatTheOldCoreCannotMonitorIsRefusedWithTheWayOut() {
    var errors = new StringWriter();
    int status =
        Obligo.commandLine()
            .setErr(new PrintWriter(errors))
            .execute("simulate", "--core", "old", "--workload", "meridian-money");

    assertThat(errors.toString()).contains("the rule '", "--core new");
    assertThat(status).isEqualTo(2);
  }
}
