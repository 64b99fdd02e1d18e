package obligo.cli.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShippedRoutesTest {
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
