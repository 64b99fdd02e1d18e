package obligo.engine.settler;

import obligo.planner.Values;
import obligo.protocol.Obligations;

/**
 * Counts the heap of the batches that wait for one kind of thing, so that no kind ousts another.
 */
final class Room {
  private static final int BATCH_BYTES = 640;

  /** With its watch, in a table that may be a quarter full. */
  private static final int ROW_BYTES = 96;

  private static final int OBJECT_BYTES = 48;

  private long mostBytes;
  private long bytes;

  void resize(long most) {
    mostBytes = most;
  }

  /** The heap that a batch takes while it is open, by estimate. */
  static long bytesOf(Obligations batch) {
    long bytes = BATCH_BYTES + (long) ROW_BYTES * batch.size();
    for (int row = 0; row < batch.size(); row++) {
      Values arguments = batch.arguments(row);
      if (!arguments.isEmpty()) {
        bytes += OBJECT_BYTES + (long) Long.BYTES * arguments.words().length;
        for (String text : arguments.texts()) {
          bytes += OBJECT_BYTES + (long) text.length();
        }
      }
    }
    return bytes;
  }

  /** It takes any one batch while it is not full, however large. */
  boolean isFull() {
    return bytes >= mostBytes;
  }

  boolean isHalfFull() {
    return bytes >= mostBytes / 2;
  }

  long bytes() {
    return bytes;
  }

  void add(long moreOrFewerBytes) {
    bytes += moreOrFewerBytes;
  }
}
