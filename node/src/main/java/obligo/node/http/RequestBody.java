package obligo.node.http;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The body of a request, on its way from the event loop to the request's thread. Beyond its first
 * bytes, the event loop reads no more of it than that thread has asked for.
 */
final class RequestBody {
  /** The length of a body that comes in chunks. */
  static final long UNKNOWN_LENGTH = -1;

  /** Most bodies are smaller, and so arrive without a word between the two threads. */
  static final int READ_AHEAD_BYTES = 64 << 10;

  /** Of a post for which there is no room, so much is read to know its records when they return. */
  private static final int START_BYTES = 16 << 10;

  /** The first bytes of a body, and whether it has no others. */
  @SuppressWarnings("ArrayRecordComponent") // These are never compared.
  record Start(byte[] bytes, boolean isWhole) {}

  private final long declaredLength;
  private final Runnable demand;
  private byte[] bytes = {};
  private int size;
  private int wanted = READ_AHEAD_BYTES;
  private int awaited;
  private boolean complete;
  private boolean discarded;
  private boolean keepsStart;
  private boolean hasDropped;
  private @Nullable Exception failure;

  /** {@code demand} tells the event loop that more is wanted. */
  RequestBody(long declaredLength, Runnable demand) {
    this.declaredLength = declaredLength;
    this.demand = demand;
  }

  long declaredLength() {
    return declaredLength;
  }

  synchronized void append(ByteBuf content) {
    int length = content.readableBytes();
    if (discarded) {
      int room = keepsStart ? START_BYTES - size : 0;
      hasDropped |= length > room;
      length = Math.min(length, room);
    }
    if (size + length > bytes.length) {
      resize(Math.max(size + length, discarded ? 0 : nextCapacity()));
    }
    content.readBytes(bytes, size, length);
    size += length;
    if (size >= awaited || discarded) {
      notifyAll();
    }
  }

  synchronized void end() {
    complete = true;
    notifyAll();
  }

  /** The rest will not come. The cause is a {@link Problem} to answer with, or an I/O failure. */
  synchronized void fail(Exception cause) {
    failure = cause;
    notifyAll();
  }

  /** Drops what has come and whatever still does, but for a start that is to be kept. */
  synchronized void discard() {
    int kept = keepsStart ? Math.min(size, START_BYTES) : 0;
    discarded = true;
    hasDropped |= kept < size;
    bytes = Arrays.copyOf(bytes, kept);
    size = kept;
  }

  /** Lets {@link #start} be asked after the request has been refused. */
  synchronized void keepStart() {
    keepsStart = true;
  }

  synchronized boolean hasFailed() {
    return failure != null;
  }

  /** Waits no longer than this for it, and gives whatever has come even if the rest never will. */
  synchronized Start start(Duration patience) {
    long endNanos = System.nanoTime() + patience.toNanos();
    awaited = START_BYTES;
    if (!complete && !discarded && size < START_BYTES) {
      demand.run();
    }
    try {
      while (!complete && size < START_BYTES && failure == null && System.nanoTime() < endNanos) {
        TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
      }
    } catch (InterruptedException _) {
      // What has come so far will do.
      Thread.currentThread().interrupt();
    }
    return new Start(
        prefix(START_BYTES),
        declaredLength == 0 || (complete && !hasDropped && size <= START_BYTES));
  }

  /** Whether the event loop should stop reading for now. */
  synchronized boolean isFull() {
    return size >= wanted && !complete && !discarded;
  }

  /** Waits for at least this many bytes or the end, and returns how many there are. */
  synchronized int await(int atLeast) throws IOException {
    awaited = atLeast;
    wanted = Math.max(wanted, atLeast);
    if (!complete && size < atLeast) {
      demand.run();
    }
    try {
      while (!complete && size < atLeast && failure == null) {
        wait();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    return switch (failure) {
      case null -> size;
      case Problem problem -> throw problem;
      default -> throw new IOException(failure);
    };
  }

  /** The first bytes that have come, at most this many. */
  synchronized byte[] prefix(int length) {
    return Arrays.copyOf(bytes, Math.min(length, size));
  }

  /** All that has come. */
  synchronized byte[] bytes() {
    if (bytes.length != size) {
      bytes = Arrays.copyOf(bytes, size);
    }
    return bytes;
  }

  /**
   * Only a thread that has asked for the body has reserved memory for it. Until then the body may
   * be a stranger's, and takes room only in proportion to what has come.
   */
  private int nextCapacity() {
    return size < awaited ? awaited : size + Math.min(size, READ_AHEAD_BYTES);
  }

  private void resize(int capacity) {
    long most = declaredLength == UNKNOWN_LENGTH ? capacity : declaredLength;
    bytes = Arrays.copyOf(bytes, (int) Math.min(capacity, most));
  }
}
