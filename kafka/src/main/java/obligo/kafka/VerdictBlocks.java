package obligo.kafka;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import obligo.client.Endpoints;
import obligo.client.Subscriber;
import obligo.formats.Cursor;
import obligo.formats.VerdictQuery;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the verdict log on a thread of its own, a few blocks ahead of whoever takes them. */
final class VerdictBlocks implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(VerdictBlocks.class);
  private static final int MOST_BLOCKS = 16;

  /** Verdicts as lines of JSON, if any, and the cursor after them. */
  @SuppressWarnings("ArrayRecordComponent") // These are never compared.
  record Block(byte[] lines, Cursor after) {}

  private final BlockingQueue<Block> blocks = new ArrayBlockingQueue<>(MOST_BLOCKS);
  private final Subscriber subscriber;
  private final Thread thread;
  private volatile @Nullable RuntimeException failure;

  VerdictBlocks(Endpoints cluster, VerdictQuery query) {
    subscriber = new Subscriber(cluster, query.following(), LOG::warn);
    thread = Thread.ofPlatform().daemon().name("verdicts").start(this::follow);
  }

  /** Throws what ended the reading, once all before it has been taken. */
  Optional<Block> next(Duration wait) throws InterruptedException {
    RuntimeException ended = failure;
    Block block = blocks.poll(wait.toNanos(), TimeUnit.NANOSECONDS);
    if (block == null && ended != null && wait.isPositive()) {
      throw ended;
    }
    return Optional.ofNullable(block);
  }

  private void follow() {
    try {
      subscriber.forEachBlock(this::put);
    } catch (RuntimeException e) {
      failure = e;
    }
  }

  private void put(byte[] lines, Cursor after) {
    try {
      blocks.put(new Block(lines, after));
    } catch (InterruptedException e) {
      throw new IllegalStateException("the sink has stopped", e);
    }
  }

  @Override
  public void close() {
    subscriber.close();
    thread.interrupt();
  }
}
