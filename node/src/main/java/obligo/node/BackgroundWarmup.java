package obligo.node;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Warms up a process that has restarted. Its replica sets await it, so it serves first, and warms
 * up while others lead for it. One that comes to lead is warmed by its real work instead.
 */
public final class BackgroundWarmup {
  /** Does work like the real one. It asks before each step, and that may wait for room. */
  @FunctionalInterface
  public interface Work {
    void runWhile(BooleanSupplier mayGoOn) throws InterruptedException;
  }

  /** What it can see of its process. */
  record Signs(BooleanSupplier serves, BooleanSupplier leads, BooleanSupplier hasRoom) {}

  private final Work work;
  private final Duration betweenLooks;
  private volatile boolean isOver;

  BackgroundWarmup(Work work, Duration betweenLooks) {
    this.work = work;
    this.betweenLooks = betweenLooks;
  }

  boolean isOver() {
    return isOver;
  }

  void run(Signs process) {
    try {
      while (!process.serves.getAsBoolean()) {
        Thread.sleep(betweenLooks);
      }
      if (awaitRoom(process)) {
        work.runWhile(() -> awaitRoom(process));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      isOver = true;
    }
  }

  /** Returns false if there is no more point in it. */
  private boolean awaitRoom(Signs process) {
    try {
      while (!process.leads.getAsBoolean() && !process.hasRoom.getAsBoolean()) {
        Thread.sleep(betweenLooks);
      }
      return !process.leads.getAsBoolean();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
