package obligo.storage.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import obligo.storage.GroupPin;
import obligo.storage.JournalStore;
import obligo.storage.PinnedFile;
import obligo.storage.disk.DiskImage;
import obligo.storage.state.StoreImage;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** A backup's pin on a replica that leads, or that alone has outlived its group's site. */
public final class ReplicaPin implements GroupPin {
  /** Grants wait meanwhile, so this must be well within what a partition has in hand. */
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(2);

  private static final Duration LONGEST_WITHOUT_TRIMMING = Duration.ofMinutes(2);
  private static final int ATTEMPTS = 5;
  private static final int BETWEEN_ATTEMPTS_MS = 100;

  /** Why this replica's log may stand for its group's. */
  private interface Authority {
    /** Gives an entry that follows all that the group still has of what it has committed. */
    CompletableFuture<Long> lastEntry();

    boolean isOver();
  }

  private record Leader(Replica replica, Member member, LeaderTerm term) implements Authority {
    @Override
    public CompletableFuture<Long> lastEntry() {
      return term.sharedBarrier(replica.writer()).thenApply(_ -> member.applied().getIndex());
    }

    @Override
    public boolean isOver() {
      return term.isOver();
    }
  }

  /** Its successors begin empty, so its whole log will be committed. Until then, that is fixed. */
  private record Survivor(Member member, TermIndex last) implements Authority {
    @Override
    public CompletableFuture<Long> lastEntry() {
      return CompletableFuture.completedFuture(last.getIndex());
    }

    @Override
    public boolean isOver() {
      return !member.isHealthy() || !member.lastEntry().equals(last);
    }
  }

  private final Replica replica;
  private final Authority authority;
  private final Path pins;
  private final Optional<JournalStore> store;
  private List<PinnedFile> rows = List.of();
  private final Hold.Grip trimming;
  private volatile Hold.@Nullable Grip commands;
  private volatile OptionalLong lastEntry = OptionalLong.empty();

  private ReplicaPin(
      Replica replica, Authority authority, Path pins, Optional<JournalStore> store) {
    this.store = store;
    this.pins = pins;
    this.replica = replica;
    this.authority = authority;
    trimming = replica.supervisor().trimming().take(LONGEST_WITHOUT_TRIMMING);
  }

  /**
   * Stops a replica's snapshots and trimming, if it leads or is the only one that is left of its
   * group. {@code pins} is on its disk.
   */
  public static Optional<GroupPin> begin(
      Replica replica, boolean isTheLast, Path pins, Optional<JournalStore> store) {
    return replica
        .supervisor()
        .member()
        .<Authority>flatMap(
            member ->
                isTheLast
                    ? Optional.of(new Survivor(member, member.lastEntry()))
                    : member.leaderTerm().map(term -> new Leader(replica, member, term)))
        .map(authority -> new ReplicaPin(replica, authority, pins, store));
  }

  @Override
  public int participant() {
    return replica.peers().group().participant();
  }

  @Override
  public String name() {
    return replica.disk().root().getFileName().toString();
  }

  @Override
  public void pinStore() throws IOException {
    rows = store.isEmpty() ? rows : StoreImage.pin(store.get(), pins.resolve("stores"), name());
  }

  @Override
  public void hold() {
    commands = replica.hold().take(LONGEST_HOLD);
  }

  @Override
  public CompletableFuture<?> cut() {
    return authority
        .lastEntry()
        .thenAccept(index -> lastEntry = OptionalLong.of(index))
        .orTimeout(LONGEST_HOLD.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void release() throws IOException {
    Hold.Grip grip = commands;
    if (grip == null || !grip.release()) {
      throw new IOException(
          "the groups were not all cut within " + LONGEST_HOLD.toSeconds() + " s of each other");
    }
    requireAuthority();
  }

  @Override
  public List<PinnedFile> pin() throws IOException, InterruptedException {
    if (lastEntry.isEmpty()) {
      throw new IOException(name() + " has not been cut");
    }
    List<PinnedFile> files = new ArrayList<>(linkFiles());
    files.addAll(rows);
    if (!trimming.release()) {
      throw new IOException(name() + " took too long to be pinned");
    }
    requireAuthority();
    return files;
  }

  /**
   * A file may be renamed meanwhile, or followers may commit an entry before it is written here.
   */
  private List<PinnedFile> linkFiles() throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return DiskImage.pin(replica.disk(), lastEntry.orElseThrow(), pins);
      } catch (IOException e) {
        if (attempt == ATTEMPTS) {
          throw e;
        }
        FileUtils.deleteFully(pins.resolve(name()));
        Thread.sleep(BETWEEN_ATTEMPTS_MS);
      }
    }
  }

  private void requireAuthority() throws IOException {
    if (authority.isOver()) {
      throw new IOException("the leader of " + name() + " has changed");
    }
  }

  @Override
  public void close() {
    var _ = trimming.release();
    Optional.ofNullable(commands).ifPresent(Hold.Grip::release);
  }
}
