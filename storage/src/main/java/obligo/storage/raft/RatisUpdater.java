package obligo.storage.raft;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.MemoizedSupplier;

/** Works round two defects in the thread with which Ratis 3.3.0 applies entries. */
final class RatisUpdater {
  private static final String SIGNAL = "awaitForSignal";

  /** A signal that is kept for the next wait, which therefore need not be short. */
  private static final class KeptSignal extends AwaitForSignal {
    private static final int LONGER_BY = 30;

    private final Semaphore signals = new Semaphore(1);

    KeptSignal() {
      super("commits");
    }

    @Override
    public boolean await(long time, TimeUnit unit) throws InterruptedException {
      return signals.drainPermits() > 0 || signals.tryAcquire(LONGER_BY * time, unit);
    }

    @Override
    public void signal() {
      signals.release();
    }
  }

  private RatisUpdater() {}

  /**
   * That thread misses a commit which comes just before it waits, and so looks ten times a second.
   * That costs an idle replica its sleep, and such an entry 100 ms. Comes after the start.
   */
  static void stopPolling(RaftServer.Division division) {
    Object updater = updaterOf(division).get();
    var own = (AwaitForSignal) RatisFields.get(updater, SIGNAL);
    RatisFields.set(updater, SIGNAL, new KeptSignal());
    own.signal();
  }

  /**
   * Ratis closes only once that thread has read all that is committed. If a read fails by then, as
   * it does after a leader's write has failed, the thread spins for ever. So it is told to read no
   * more, which loses nothing: a member that is closing applies nothing anyway.
   */
  static void stopAtOnce(RaftServer.Division division) {
    MemoizedSupplier<?> updater = updaterOf(division);
    if (updater.isInitialized()) {
      @SuppressWarnings("unchecked") // That is the field's declared type.
      var stopIndex = (AtomicReference<Long>) RatisFields.get(updater.get(), "stopIndex");
      stopIndex.set(RaftLog.INVALID_LOG_INDEX);
      ((AwaitForSignal) RatisFields.get(updater.get(), SIGNAL)).signal();
    }
  }

  private static MemoizedSupplier<?> updaterOf(RaftServer.Division division) {
    Object state = RatisFields.get(division, "state");
    return (MemoizedSupplier<?>) RatisFields.get(state, "stateMachineUpdater");
  }
}
