package obligo.node.host;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import obligo.formats.ByteWriter;
import obligo.storage.Transport;

/** Asks another process for its time of day, as a call on the copy port. */
record ClockCalls(Transport transport, LongSupplier timeOfDayMs) {
  private static final int TAG = CallKind.CLOCK.tag();

  private static final byte[] REQUEST = request();

  CompletableFuture<Long> timeAt(String process) {
    return transport.call(process, TAG, REQUEST).thenApply(it -> ByteBuffer.wrap(it).getLong());
  }

  CompletableFuture<byte[]> serve() {
    return CompletableFuture.completedFuture(
        ByteBuffer.allocate(Long.BYTES).putLong(timeOfDayMs.getAsLong()).array());
  }

  private static byte[] request() {
    var out = new ByteWriter();
    out.writeVarint(TAG);
    return out.toByteArray();
  }
}
