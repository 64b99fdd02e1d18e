package obligo.node;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Writes on a thread of its own, so that a hung disk or a full pipe stops nobody who logs. While
 * the output keeps up, a write is done when it returns. Otherwise it waits in a short queue, or is
 * dropped.
 */
final class ImpatientOutput extends OutputStream {
  private static final int PATIENCE_MS = 200;
  private static final int MOST_WAITING = 1_000;

  private record Write(byte[] bytes, CountDownLatch done) {}

  private final BlockingQueue<Write> waiting = new ArrayBlockingQueue<>(MOST_WAITING);
  private CountDownLatch last = new CountDownLatch(0);

  ImpatientOutput(PrintStream target) {
    Thread.ofPlatform().daemon().name("standard-error").start(() -> copyTo(target));
  }

  @Override
  public void write(int one) {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    boolean keepsUp = last.getCount() == 0;
    var write =
        new Write(Arrays.copyOfRange(bytes, offset, offset + length), new CountDownLatch(1));
    if (waiting.offer(write)) {
      last = write.done;
      try {
        boolean _ = keepsUp && last.await(PATIENCE_MS, TimeUnit.MILLISECONDS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void copyTo(PrintStream target) {
    try {
      while (true) {
        Write next = waiting.take();
        target.write(next.bytes, 0, next.bytes.length);
        target.flush();
        next.done.countDown();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
