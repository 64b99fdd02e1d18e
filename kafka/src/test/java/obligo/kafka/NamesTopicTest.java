package obligo.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NamesTopicTest {
  @ParameterizedTest
  @CsvSource({"out.names, true", "out, false", "out.cursor, false"})
  void onlyARefusalOfItsOwnTopicEndsTheKeepingOfNames(String refused, boolean ends) {
    var failure = new KafkaException(new TopicAuthorizationException(Set.of(refused)));
    assertThat(NamesTopic.warnIfRefused("out", failure)).isEqualTo(ends);
  }
}
