package obligo.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import obligo.node.Allocation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestBodyTest {
  @ParameterizedTest
  @ValueSource(longs = {RequestBody.UNKNOWN_LENGTH, 1 << 20})
  void aBodyThatNobodyHasAskedForTakesRoomOnlyForWhatHasCome(long declaredLength) {
    ByteBuf oneByte = Unpooled.wrappedBuffer(new byte[1]);
    Runnable receive =
        () -> new RequestBody(declaredLength, () -> {}).append(oneByte.readerIndex(0));
    receive.run();

    assertThat(Allocation.of(receive)).isLessThan(1024);
  }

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
