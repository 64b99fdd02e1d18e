package obligo.storage;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * What a store needs in order to tell a slow process from a dead one, and to choose who leads. No
 * answer's safety rests on it. The defaults are those of a process that knows nothing of this. No
 * method may block.
 */
public interface ProcessHealth {
  ProcessHealth UNKNOWN = new ProcessHealth() {};

  /** A process whose {@link #slowdown} is more than this is starved. */
  int MOST_SLOWDOWN_WITH_ROOM = 3;

  /** How many times longer this process's work has lately taken for want of a core. At least 1. */
  default int slowdown() {
    return 1;
  }

  /** The same for most of that time and just now, so it falls as soon as an overload ends. */
  default int steadySlowdown() {
    return slowdown();
  }

  /** Whether its code is compiled, so that it could take over a monitor under load. */
  default boolean isWarm() {
    return true;
  }

  /**
   * Whether another process's machine acknowledges, within that time, what was last sent to it. Its
   * kernel does so however short of time the process is.
   */
  default CompletableFuture<Boolean> isAcknowledgedBy(String process, Duration within) {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * How long ago any bytes came from another process, even a part of a message. One that is getting
   * a long message sends some meanwhile, so this stays short while either direction is busy. The
   * stalls of a full link are not counted.
   */
  default long nanosSinceBytesFrom(String process) {
    return Long.MAX_VALUE;
  }
}
