package obligo.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import obligo.node.Allocation;
import org.junit.jupiter.params.ParameterizedTest;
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
}
