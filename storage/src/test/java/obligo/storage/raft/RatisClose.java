package obligo.storage.raft;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import obligo.storage.Journal;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.Daemon;

/** Has Ratis close itself, as it does when a write fails, at the worst moment. */
public final class RatisClose {
  private RatisClose() {}

  public static void whileEvicting(Journal journal)
      throws IOException, InterruptedException, ReflectiveOperationException {
    evicting(journal).close();
  }

  /** A leader whose write fails tells its state machine, and then closes only its log. */
  public static void itsLogWhileEvicting(Journal journal)
      throws IOException, InterruptedException, ReflectiveOperationException {
    RaftServer.Division division = evicting(journal);
    RaftLog log = division.getRaftLog();
    division.getStateMachine().event().notifyLogFailed(new IOException("a sync failed"), null);
    close(log);
  }

  private static void close(RaftLog log) throws IOException {
    try {
      log.close();
    } catch (ClosedChannelException _) {
      // The replica heard of the failure, and unlocked its folder first. Ratis only logs that.
    }
  }

  /** The same, while a committed entry is yet to be read, until the replica has begun to close. */
  public static void itsLogWhileApplying(Journal journal)
      throws IOException, InterruptedException, ReflectiveOperationException {
    Member member = RatisMemory.memberOf(journal);
    LeaderTerm term = member.leaderTerm().orElseThrow();
    Thread test = Thread.currentThread();
    var held = new CompletableFuture<Void>();
    var release = new CompletableFuture<Void>();
    while (!held.isDone()) {
      var applied =
          term.barrier()
              .thenRun(
                  () -> {
                    if (!Thread.currentThread().equals(test)) {
                      held.complete(null);
                      release.join();
                    }
                  });
      var _ = CompletableFuture.anyOf(held, applied).join();
    }
    var _ = term.barrier();
    RaftLog log = member.log();
    while (log.getLastCommittedIndex() < log.getNextIndex() - 1) {
      Thread.sleep(1);
    }
    RatisCache.stopEviction(log);
    close(log);
    // A sleep that is too short would only let the test pass without the worst moment.
    Thread.sleep(500);
    release.complete(null);
  }

  /**
   * Has one of Ratis's threads fail, perhaps since it reads the log just after that was closed.
   * Returns whether the failure reached the handler that ends a process.
   */
  public static boolean failingThreadEndsTheProcess(Journal journal, boolean closesTheLog)
      throws IOException, InterruptedException, ReflectiveOperationException {
    Member member = RatisMemory.memberOf(journal);
    RaftLog log = member.log();
    Thread thread =
        Daemon.newBuilder()
            .setName("commits")
            .setThreadGroup(divisionOf(member).getThreadGroup())
            .setRunnable(
                () -> {
                  var _ = log.getEntries(0, 1);
                  throw new IllegalStateException("a defect");
                })
            .build();
    if (closesTheLog) {
      RatisCache.stopEviction(log);
      close(log);
    }
    var hasEnded = new AtomicBoolean();
    Thread.UncaughtExceptionHandler usual = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler(
        (failed, _) -> hasEnded.compareAndSet(false, failed.equals(thread)));
    try {
      thread.start();
      thread.join();
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(usual);
    }
    return hasEnded.get();
  }

  private static RaftServer.Division divisionOf(Member member) throws IOException {
    return member.server().getDivision(member.server().getGroupIds().iterator().next());
  }

  /** The thread that evicts the cache asks for the log's lock just as it is told to stop. */
  private static RaftServer.Division evicting(Journal journal)
      throws IOException, InterruptedException, ReflectiveOperationException {
    Member member = RatisMemory.memberOf(journal);
    var log = (RaftLogBase) member.log();
    RaftServer.Division division = divisionOf(member);
    var evicting = new CountDownLatch(1);
    AwaitToRun eviction = new AwaitToRun("eviction", () -> evictOnceStopped(log, evicting)).start();
    RatisCache.stopEviction(log);
    Field field = log.getClass().getDeclaredField("cacheEviction");
    field.setAccessible(true);
    field.set(log, eviction);
    // A signal is lost unless the thread is waiting for it already.
    do {
      eviction.signal();
    } while (!evicting.await(1, TimeUnit.MILLISECONDS));
    return division;
  }

  private static void evictOnceStopped(RaftLogBase log, CountDownLatch evicting) {
    evicting.countDown();
    try {
      new CountDownLatch(1).await();
    } catch (InterruptedException stopped) {
      log.writeLock().close();
      Thread.currentThread().interrupt();
    }
  }
}
