package obligo.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchRuntimeException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.sources.settings.Topic;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;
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

  /** Kafka refuses each of these before it connects. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "bootstrap.servers=127.0.0.1:1871 ssl.truststore.password=sesame",
        "bootstrap.servers=obligo:sesame@127.0.0.1",
        "security.protocol=SSL \\\nssl.key.password=sesame",
        "security.protocol=SSL \\\nssl.key.password: sesame",
        "security.protocol=SSL \\\nssl.key.password sesame",
        "bootstrap.servers=obligo:open/sesame@127.0.0.1",
        "request.timeout.ms=1, sasl.jaas.config=M required password=\"sesame\";"
      })
  void aPasswordThatHasRunIntoAnotherSettingIsNotQuoted(String lines, @TempDir Path folder)
      throws IOException {
    Files.writeString(folder.resolve("k.properties"), "bootstrap.servers=127.0.0.1:1871\n" + lines);
    var clients = new Clients(new Topic("alarms", "k.properties"), folder);

    assertThat(clients.describe(catchRuntimeException(clients::admin)))
        .doesNotContain("sesame")
        .contains(lines.substring(0, lines.indexOf('=')));
  }

  /** Nothing listens at that port of loopback, and no call is made. */
  @ParameterizedTest
  @ValueSource(strings = {"request.timeout.ms=30000", "default.api.timeout.ms=1000"})
  void aFileMayStateEitherTimeout(String line, @TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("k.properties"), "bootstrap.servers=127.0.0.1:1871\n" + line);
    var clients = new Clients(new Topic("alarms", "k.properties"), folder);

    assertThatCode(() -> clients.admin().close()).doesNotThrowAnyException();
    assertThatCode(() -> clients.consumer().close()).doesNotThrowAnyException();
  }

  @Test
  void noTwoSinksHaveOneTransactionalId(@TempDir Path folder) throws IOException {
    String brokers = "bootstrap.servers=127.0.0.1:1871\n";
    Files.writeString(folder.resolve("shared"), brokers + "transactional.id=ours");
    Files.writeString(folder.resolve("own"), brokers + "transactional.id=mine");
    Files.writeString(folder.resolve("plain"), brokers);
    List<Topic> sinks =
        List.of(
            new Topic("a", "shared"),
            new Topic("b", "shared"),
            new Topic("c", "own"),
            new Topic("d", "plain"));

    assertThat(sinks)
        .map(it -> new Clients(it, folder).transactionalId(sinks))
        .containsExactly("ours-a", "ours-b", "mine", "obligo-d");
  }
}
