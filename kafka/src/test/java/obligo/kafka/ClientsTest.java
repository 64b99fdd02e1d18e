package obligo.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import obligo.sources.Topic;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientsTest {
  /** Any reader of the status sees the complaint. No client is made, so nothing connects. */
  @ParameterizedTest
  @ValueSource(
      strings = {"required username=obligo password=open sesame;", "sesame username=obligo;"})
  void aComplaintAboutTheLoginQuotesNoneOfIt(String login, @TempDir Path folder)
      throws IOException {
    Files.writeString(
        folder.resolve("kafka.properties"),
        """
        bootstrap.servers=127.0.0.1:1871
        security.protocol=SASL_PLAINTEXT
        sasl.mechanism=PLAIN
        sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule %s
        """
            .formatted(login));
    var clients = new Clients(new Topic("alarms", "kafka.properties"), folder);

    assertThatThrownBy(clients::admin)
        .isInstanceOfSatisfying(
            KafkaException.class,
            failure ->
                assertThat(clients.describe(failure))
                    .doesNotContainIgnoringCase("sesame")
                    .contains("sasl.jaas.config in kafka.properties"));
  }
}
