package obligo.cli.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;
import obligo.golden.Installed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShippedRoutesTest {
  @Test
  void alertmanagerRefusesTheFileUntilItPagesSomebody(@TempDir Path folder) throws Exception {
    Path shipped = Path.of("../ops/alertmanager.yml");
    String edited = Files.readString(shipped).replace("YOUR-", "https://example.com/");

    assertThat(check(shipped)).isNotZero();
    assertThat(check(Files.writeString(folder.resolve("edited.yml"), edited))).isZero();
  }

  private static int check(Path config) throws IOException, InterruptedException {
    String amtool = Installed.program("amtool", "prometheus-alertmanager").toString();
    return new ProcessBuilder(amtool, "check-config", config.toString()).start().waitFor();
  }

  @ParameterizedTest
  @ValueSource(strings = {"group_wait", "group_interval"})
  void alertmanagerLooksTwiceInTheLifeOfTheShortestAlert(String setting) throws IOException {
    String config = Files.readString(Path.of("../ops/alertmanager.yml"));

    assertThat(config).as("every route inherits it").contains("\n  " + setting + ": ");
    assertThat(Pattern.compile(setting + ": (\\w+)").matcher(config).results())
        .map(found -> Duration.parse("PT" + found.group(1)))
        .allMatch(wait -> wait.multipliedBy(2).compareTo(Alerter.LEAST_LIFE) <= 0);
  }
}
