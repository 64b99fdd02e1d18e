package obligo.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import obligo.sources.topics.TopicPost.Trouble;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.Test;

class TopicReaderTest {
  @Test
  void brokersThatLetNobodyInAreInTroubleButNotThoseThatRefuseARight() {
    assertThat(TopicReader.troubleShownBy(new SslAuthenticationException("expired")))
        .isEqualTo(Trouble.SILENCE);
    assertThat(TopicReader.troubleShownBy(new SaslAuthenticationException("cannot check")))
        .isEqualTo(Trouble.SILENCE);
    assertThat(TopicReader.troubleShownBy(new TopicAuthorizationException(Set.of("t"))))
        .isEqualTo(Trouble.NONE);
  }
}
