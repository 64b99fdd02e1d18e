package obligo.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestBodyTest {
  @ParameterizedTest
  @CsvSource({"100, 200, true", "10000, 16384, false", "20000, 16384, false"})
  void theStartOfARefusedBodyIsKeptThoughItComesAfterTheAnswer(
      int half, int kept, boolean isWhole) {
    var body = new RequestBody(2L * half, () -> {});
    body.append(Unpooled.wrappedBuffer(new byte[half]));
    body.keepStart();
    body.discard();
    assertThat(body.start(Duration.ZERO).isWhole()).isFalse();
    body.append(Unpooled.wrappedBuffer(new byte[half]));
    body.end();

    RequestBody.Start start = body.start(Duration.ZERO);
    assertThat(start.bytes()).hasSize(kept);
    assertThat(start.isWhole()).isEqualTo(isWhole);
  }
}
