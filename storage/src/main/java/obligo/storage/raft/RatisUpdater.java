package obligo.storage.raft;

import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.MemoizedSupplier;

/** Works round a defect in the thread with which Ratis 3.3.0 applies entries. */
final class RatisUpdater {
  private RatisUpdater() {}

  /**
   * Ratis closes only once that thread has read all that is committed. If a read fails by then, as
   * it does after a leader's write has failed, the thread spins for ever. So it is told to read no
   * more, which loses nothing: a member that is closing applies nothing anyway.
   */
  static void stopAtOnce(RaftServer.Division division) {
    Object state = RatisCache.field(division, "state");
    var updater = (MemoizedSupplier<?>) RatisCache.field(state, "stateMachineUpdater");
    if (updater.isInitialized()) {
      @SuppressWarnings("unchecked") // That is the field's declared type.
      var stopIndex = (AtomicReference<Long>) RatisCache.field(updater.get(), "stopIndex");
      stopIndex.set(RaftLog.INVALID_LOG_INDEX);
      ((AwaitForSignal) RatisCache.field(updater.get(), "awaitForSignal")).signal();
    }
  }
}
