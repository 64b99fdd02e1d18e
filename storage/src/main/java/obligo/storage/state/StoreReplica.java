package obligo.storage.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import obligo.formats.ByteReader;
import obligo.storage.SerialThread;
import obligo.storage.raft.Peers;
import obligo.storage.raft.Replica;
import obligo.storage.state.CommitLog.Commit;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a node's state store. Its thread applies the commits in the journal, alike on the
 * leader and on followers. A store that they do not lead on from is replaced with another
 * replica's. Until there is a commit or a folder, it has no thread.
 */
public final class StoreReplica implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreReplica.class);

  /** Bounds what is applied again after a crash, while the journal is not being trimmed. */
  private static final int MOST_UNFLUSHED_COMMITS = 300;

  /** A replica that is further behind is not handed the lead. */
  private static final int MOST_COMMITS_BEHIND = 8;

  private static final long RETRY_MS = 500;

  private static final long LEAST_PAUSE_BETWEEN_CHECKS_MS = 1_000;
  private static final long CHECKED_BYTES_A_MS = 2_000;

  /** A monitor that reads the store. */
  public interface Reader {
    /** Comes before the rows change, or with null before the store is closed or replaced. */
    void beforeChange(@Nullable CommitId next);

    void afterChange();
  }

  /** Why the store does not have the latest commit. It {@code isLost} if no replica sends one. */
  public record Problem(CommitId latest, String why, boolean isLost) {}

  private final Peers peers;
  private final Replica replica;
  private final StoreFolder folder;
  private final StoreCopies copies;
  private final StoreFetcher fetcher;
  private final ScheduledExecutorService thread;
  private final ScheduledExecutorService sender;
  private final AtomicBoolean isWoken = new AtomicBoolean();
  private final AtomicBoolean isRetrying = new AtomicBoolean();
  private volatile CommitLog log = new CommitLog(CommitId.NONE, _ -> new byte[0]);
  private volatile @Nullable Reader reader;
  private volatile @Nullable Problem problem;

  /** What a reader has found wrong with the rows that are here. */
  private volatile @Nullable IOException doubt;

  private volatile boolean isUsed;
  private volatile boolean isClosing;
  private CommitId flushed = CommitId.NONE;
  private boolean isTidy;
  private boolean isScrubbing;

  public StoreReplica(Replica replica) {
    this.replica = replica;
    peers = replica.peers();
    folder = new StoreFolder(replica.disk().root().resolve(StoreImage.FOLDER));
    copies = new StoreCopies(peers, folder);
    fetcher = new StoreFetcher(peers, folder.path(), () -> isClosing);
    thread = threadOnDemand("state-store-" + peers.group().participant());
    sender = threadOnDemand("state-copies-" + peers.group().participant());
  }

  /** Follows the log of the replica's next life. */
  public void follow(CommitLog next) {
    log = next;
    if (!next.latest().equals(CommitId.NONE) || !Files.notExists(folder.path())) {
      wake();
    }
  }

  /** There is a commit to apply, or a cut waits for a flush. Does not block. */
  public void wake() {
    isUsed = true;
    if (!isWoken.getAndSet(true)) {
      thread.execute(this::takeTurn);
    }
  }

  /** Whether it has the latest commit, or nearly. */
  public boolean isWhole() {
    return problem == null
        && doubt == null
        && log.latest().number() - folder.last().number() <= MOST_COMMITS_BEHIND;
  }

  public Optional<Problem> problem() {
    return Optional.ofNullable(problem);
  }

  /**
   * Lets a leader's monitor read, in place of the one before, if the store has exactly that commit.
   * A leader has applied all there is, so a store that is ahead belongs to another history.
   */
  public synchronized boolean admit(Reader next, CommitId latest) {
    boolean isExact =
        isUsed ? isSound() && folder.last().equals(latest) : latest.equals(CommitId.NONE);
    if (isExact) {
      warnReader(null);
      reader = next;
    } else if (isSound() && folder.last().number() > latest.number()) {
      doubt(damaged("has commits that its journal lacks"));
    }
    return isExact;
  }

  /** The rows, for a reader that has been {@linkplain #admit admitted}. */
  public StoreFolder folder() {
    return folder;
  }

  /** A read has failed. */
  public void doubt(IOException cause) {
    doubt = cause;
    wake();
  }

  /** Runs work that is too long for a monitor's thread or a journal's, between two commits. */
  public void execute(Runnable task) {
    thread.execute(task);
  }

  /** See {@link StoreFolder#pin}. It throws unless the store is sound. */
  public boolean pin(Path copy) throws IOException {
    if (log.latest().equals(CommitId.NONE)) {
      return false;
    } else if (!isSound()) {
      throw new IOException(problem().map(Problem::why).orElse("the state store is not open yet"));
    }
    return folder.pin(copy);
  }

  /** Answers {@link Peers.Call#STORE}. Never blocks. */
  public CompletableFuture<byte[]> serve(String process, ByteReader request) throws IOException {
    int seat = peers.group().seats().indexOf(process);
    if (seat < 0 || seat == peers.seat()) {
      throw new IOException(process + " is no other member of " + peers.group());
    }
    var reply = new CompletableFuture<byte[]>();
    sender.execute(
        () -> {
          try {
            reply.complete(copies.serve(seat, request, isSound()));
          } catch (IOException | RuntimeException e) {
            reply.completeExceptionally(e);
          }
          wake();
        });
    return reply;
  }

  @Override
  public void close() {
    isClosing = true;
    sender.close();
    thread.close();
    closeFolder();
  }

  private boolean isSound() {
    return problem == null && doubt == null && folder.isOpen();
  }

  private void takeTurn() {
    isWoken.set(false);
    CommitLog followed = log;
    CommitId latest = followed.latest();
    try {
      if (!isClosing) {
        tidy();
        catchUp(followed, latest);
        if (copies.expire() || problem != null) {
          retryLater();
        }
      }
    } catch (IOException | RuntimeException | LinkageError e) {
      if (e instanceof StoreFolder.Damaged damage) {
        doubt = damage;
      }
      // Opening it again takes it back to its files, and the log has all commits after those.
      closeFolder();
      complain(new Problem(latest, String.valueOf(e.getMessage()), /* isLost= */ false));
      retryLater();
    }
  }

  private void catchUp(CommitLog followed, CommitId latest) throws IOException {
    String lack = whyUnusable();
    if (lack == null) {
      applyAll(followed);
      CommitId last = folder.last();
      if (last.number() <= latest.number() && !last.equals(latest)) {
        lack = damaged("is lost, or older than its journal").getMessage();
      }
    }
    if (lack != null) {
      replace(followed, latest, lack);
      return;
    }
    problem = null;
    if (!latest.equals(CommitId.NONE)) {
      fetcher.giveUp();
    }
    if (!isScrubbing && !peers.alone()) {
      isScrubbing = true;
      // Otherwise a process that restarts often would never come to the last files.
      scrubLater(ThreadLocalRandom.current().nextInt(), 0);
    }
    if (followed.holdsBackACut()) {
      flush(followed);
    }
    if (folder.fillFilter()) {
      wake();
    }
  }

  /** Nobody reads a follower's rows, so damage could gather until no replica has a sound copy. */
  private void scrubLater(int turn, long lastBytes) {
    long pauseMs = Math.max(LEAST_PAUSE_BETWEEN_CHECKS_MS, lastBytes / CHECKED_BYTES_A_MS);
    var _ =
        sender.schedule(() -> scrubLater(turn + 1, scrub(turn)), pauseMs, TimeUnit.MILLISECONDS);
  }

  private long scrub(int turn) {
    try {
      return isSound() ? folder.verifyFile(turn) : 0;
    } catch (IOException e) {
      doubt(e);
      return 0;
    }
  }

  /** Opens the store if it must, and returns null unless that fails or its rows are in doubt. */
  private @Nullable String whyUnusable() {
    IOException failure = doubt;
    if (failure == null && !folder.isOpen()) {
      try {
        folder.open();
        flushed = folder.last();
      } catch (IOException e) {
        failure = e;
        doubt = e instanceof StoreFolder.Damaged ? e : null;
      }
    }
    return failure == null ? null : failure.getMessage();
  }

  private void applyAll(CommitLog followed) throws IOException {
    followed.dropThrough(flushed);
    for (Commit next; !isClosing && (next = followed.after(folder.last())) != null; ) {
      apply(followed, next);
    }
  }

  private void apply(CommitLog followed, Commit commit) throws IOException {
    byte[] changes;
    try {
      changes = followed.read(commit);
    } catch (IOException e) {
      throw new IOException("the state store's next commit cannot be read: " + e.getMessage(), e);
    }
    synchronized (this) {
      warnReader(commit.id());
      folder.apply(commit.id(), changes);
      Optional.ofNullable(reader).ifPresent(Reader::afterChange);
    }
    if (commit.id().number() - flushed.number() >= MOST_UNFLUSHED_COMMITS) {
      flush(followed);
    }
  }

  private void flush(CommitLog followed) throws IOException {
    folder.flush();
    flushed = folder.last();
    followed.noteFlushed(flushed);
  }

  /** What is here may be the only copy, so it stays at least until a seat offers a better one. */
  private void replace(CommitLog followed, CommitId latest, String lack) throws IOException {
    Commit fresh = followed.lastFresh();
    boolean mayBeFull = !replica.isRoomy() && (peers.alone() || !isUseless());
    if (problem == null || fresh != null || mayBeFull) {
      complain(new Problem(latest, lack, /* isLost= */ false));
    }
    if (mayBeFull) {
      return; // That may be all that is wrong.
    } else if (fresh != null || followed.latest().equals(CommitId.NONE)) {
      closeFolder();
      folder.empty();
      flushed = CommitId.NONE;
      if (fresh != null) {
        apply(followed, fresh);
      }
    } else if (fetch(followed.leastUsable(), latest, lack)) {
      flushed = folder.last();
    } else {
      if (doubt != null && !(doubt instanceof StoreFolder.Damaged) && !peers.alone()) {
        closeFolder(); // The read may have failed for a reason that has passed.
        doubt = null;
      }
      return;
    }
    doubt = null;
    wake();
  }

  /** Whether a store that lacks the latest commit can never have it. Other failures may pass. */
  private boolean isUseless() {
    IOException failure = doubt;
    return failure == null ? folder.isOpen() : failure instanceof StoreFolder.Damaged;
  }

  /** Complains unless it succeeds. */
  private boolean fetch(long leastCommit, CommitId latest, String lack) throws IOException {
    Optional<Path> copy = Optional.empty();
    try {
      copy =
          fetcher.fetch(
              leastCommit,
              bytes -> {
                makeRoomFor(bytes);
                complain(new Problem(latest, lack, /* isLost= */ false));
              });
      if (copy.isEmpty()) {
        complain(new Problem(latest, lack, /* isLost= */ true));
      }
    } catch (StoreFetcher.Unfinished e) {
      complain(new Problem(latest, lack + ", and " + e.getMessage(), /* isLost= */ false));
    }
    if (copy.isPresent()) {
      closeFolder();
      folder.replaceWith(copy.get());
      LOG.info("{} has fetched the state store of seat {}", peers, copy.get().getFileName());
    }
    return copy.isPresent();
  }

  /** A store that is of no use goes first, if the two together would use up the reserve. */
  private void makeRoomFor(long bytes) throws IOException {
    long freeable = isUseless() ? StoreFetcher.bytesIn(folder.path()) : 0;
    if (!replica.canHold(bytes - freeable)) {
      throw new StoreFetcher.Unfinished("its disk has no room for another replica's");
    } else if (freeable > 0 && !replica.isRoomyWith(bytes)) {
      closeFolder();
      folder.empty();
      flushed = CommitId.NONE;
    }
  }

  private void tidy() throws IOException {
    if (!isTidy) {
      for (Path scratch : copies.scratchFolders()) {
        FileUtils.deleteFully(scratch);
      }
      fetcher.deleteDrafts();
      isTidy = true;
    }
  }

  private synchronized void closeFolder() {
    warnReader(null);
    folder.close();
  }

  private void warnReader(@Nullable CommitId next) {
    Optional.ofNullable(reader).ifPresent(admitted -> admitted.beforeChange(next));
  }

  private void complain(Problem now) {
    Problem before = problem;
    problem = now;
    if (!isClosing && (before == null || !before.why().equals(now.why()))) {
      LOG.warn("At {}, {}", peers, now.why());
    }
  }

  private StoreFolder.Damaged damaged(String what) {
    return new StoreFolder.Damaged("the state store in " + folder.path() + " " + what);
  }

  private void retryLater() {
    if (!isRetrying.getAndSet(true)) {
      Runnable retry =
          () -> {
            isRetrying.set(false);
            wake();
          };
      var _ = thread.schedule(retry, RETRY_MS, TimeUnit.MILLISECONDS);
    }
  }

  private static ScheduledExecutorService threadOnDemand(String name) {
    var executor = new SerialThread(Thread.ofPlatform().name(name).daemon());
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    return executor;
  }
}
