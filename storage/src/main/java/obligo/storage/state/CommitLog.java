package obligo.storage.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import obligo.formats.ByteWriter;
import obligo.storage.disk.Pieces;
import org.jspecify.annotations.Nullable;

/**
 * Where in a journal's log the commits lie that the store's files may lack. The journal is not
 * trimmed past any of them. Each life of a replica has its own, and any thread may call it.
 */
public final class CommitLog {
  /** Reads back the bytes of a commit that one command carries. */
  @FunctionalInterface
  public interface Parts {
    byte[] read(Pieces.Span command) throws IOException;
  }

  /** {@code epoch} is the first that was not whole when its first part came. */
  record Commit(CommitId id, CommitId previous, long epoch, List<Pieces.Span> parts) {}

  private final Parts parts;
  private final NavigableMap<Long, Commit> unflushed = new TreeMap<>();
  private @Nullable Commit arriving;
  private long lastFresh;
  private volatile CommitId latest;
  private volatile boolean holdsBackACut;

  /** It begins at the {@link #base} that the snapshot names. */
  public CommitLog(CommitId base, Parts parts) {
    this.latest = base;
    this.parts = parts;
  }

  public CommitId latest() {
    return latest;
  }

  /** Takes a part that has been applied, and says whether it ends a commit. */
  public synchronized boolean add(CommitPart part, Pieces.Span command, long epoch) {
    if (part.offset() == 0) {
      arriving = new Commit(part.id(), part.previous(), epoch, new ArrayList<>());
    }
    // Otherwise its first parts were purged, and only a fetched store can have it.
    Commit commit = arriving != null && arriving.id().equals(part.id()) ? arriving : null;
    if (commit != null) {
      commit.parts().add(command);
    }
    if (part.isLast()) {
      if (commit != null) {
        unflushed.put(part.id().number(), commit);
        lastFresh = part.previous().equals(CommitId.NONE) ? part.id().number() : lastFresh;
      }
      arriving = null;
      latest = part.id();
    }
    return part.isLast();
  }

  /** A commit whose leader fell before its last part never ends. */
  public synchronized void beginTerm() {
    arriving = null;
  }

  /** Whether the log before an epoch may go. If not, the store is to flush. */
  public boolean allowsTrimmingTo(long epoch) {
    return allowsDropping(commit -> commit.epoch() < epoch);
  }

  /** The same for the log up to the end of a command. */
  public boolean allowsTrimmingThrough(Pieces.Span command) {
    return allowsDropping(commit -> commit.parts().getFirst().first() <= command.last());
  }

  private synchronized boolean allowsDropping(Predicate<Commit> isDropped) {
    holdsBackACut = !unflushed.isEmpty() && isDropped.test(unflushed.firstEntry().getValue());
    return !holdsBackACut && (arriving == null || !isDropped.test(arriving));
  }

  /** The commit for a snapshot to name. The log keeps all later ones. */
  public synchronized CommitId base() {
    return unflushed.isEmpty() ? latest : unflushed.firstEntry().getValue().previous();
  }

  boolean holdsBackACut() {
    return holdsBackACut;
  }

  /** The commit that changes the rows of this one, if the log has it. */
  synchronized @Nullable Commit after(CommitId id) {
    Commit next = unflushed.get(id.number() + 1);
    return next != null && next.previous().equals(id) ? next : null;
  }

  /** The last commit that needs no earlier rows, if the log has it. */
  synchronized @Nullable Commit lastFresh() {
    return unflushed.get(lastFresh);
  }

  /** The number of the first commit from which the log leads to the latest. */
  synchronized long leastUsable() {
    return unflushed.isEmpty() ? latest.number() : unflushed.firstKey() - 1;
  }

  /** The store's files have this commit. */
  synchronized void dropThrough(CommitId flushed) {
    unflushed.headMap(flushed.number(), true).clear();
  }

  synchronized void noteFlushed(CommitId flushed) {
    dropThrough(flushed);
    holdsBackACut = false;
  }

  /** Writes the id and the changes of the commit that follows this one. */
  public void writeCommitAfter(CommitId id, ByteWriter out) throws IOException {
    Commit next = after(id);
    if (next == null) {
      throw new IOException("its state store is lost, or does not fit its journal");
    }
    next.id().write(out);
    out.writeBytes(read(next));
  }

  byte[] read(Commit commit) throws IOException {
    var whole = new ByteWriter();
    for (Pieces.Span command : commit.parts()) {
      byte[] part = parts.read(command);
      whole.writeRaw(part, 0, part.length);
    }
    return whole.toByteArray();
  }
}
