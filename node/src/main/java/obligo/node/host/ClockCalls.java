package obligo.node.host;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import obligo.formats.ByteWriter;
import obligo.storage.ControlLog;
import obligo.storage.Transport;

/** Asks another process for its time of day, as a call on the copy port. */
record ClockCalls(Transport transport, LongSupplier timeOfDayMs) {
  /** Stands where a call between replicas has the number of its group. It is the whole request. */
  private static final int TAG = ControlLog.GROUP - 3;

  private static final byte[] REQUEST = request();

  static boolean takes(byte[] request) {
    return Arrays.equals(request, REQUEST);
  }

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
