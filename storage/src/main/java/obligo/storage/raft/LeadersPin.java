package obligo.storage.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import obligo.storage.GroupPin;
import obligo.storage.JournalStore;
import obligo.storage.PinnedFile;
import obligo.storage.disk.DiskImage;
import obligo.storage.state.StoreImage;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** A backup's pin on a replica that leads. */
public final class LeadersPin implements GroupPin {
  /** Grants wait meanwhile, so this must be well within what a partition has in hand. */
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(2);

  private static final Duration LONGEST_WITHOUT_TRIMMING = Duration.ofMinutes(2);
  private static final int ATTEMPTS = 5;
  private static final int BETWEEN_ATTEMPTS_MS = 100;

  private final Replica replica;
  private final Member member;
  private final LeaderTerm leaderTerm;
  private final Path pins;
  private final Optional<JournalStore> store;
  private List<PinnedFile> rows = List.of();
  private final Hold.Grip trimming;
  private volatile Hold.@Nullable Grip commands;
  private volatile long lastEntry = -1;

  private LeadersPin(
      Replica replica,
      Member member,
      LeaderTerm leaderTerm,
      Path pins,
      Optional<JournalStore> store) {
    this.store = store;
    this.pins = pins;
    this.replica = replica;
    this.member = member;
    this.leaderTerm = leaderTerm;
    trimming = replica.supervisor().trimming().take(LONGEST_WITHOUT_TRIMMING);
  }

  /** Stops a replica's snapshots and trimming, if it leads. {@code pins} is on its disk. */
  public static Optional<GroupPin> begin(Replica replica, Path pins, Optional<JournalStore> store) {
    return replica
        .supervisor()
        .member()
        .flatMap(
            member ->
                member
                    .leaderTerm()
                    .map(leaderTerm -> new LeadersPin(replica, member, leaderTerm, pins, store)));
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
    return leaderTerm
        .sharedBarrier(replica.writer())
        .thenRun(() -> lastEntry = member.applied().getIndex())
        .orTimeout(LONGEST_HOLD.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void release() throws IOException {
    Hold.Grip grip = commands;
    if (grip == null || !grip.release()) {
      throw new IOException(
          "the groups were not all cut within " + LONGEST_HOLD.toSeconds() + " s of each other");
    }
    requireLead();
  }

  @Override
  public List<PinnedFile> pin() throws IOException, InterruptedException {
    if (lastEntry < 0) {
      throw new IOException(name() + " has not been cut");
    }
    List<PinnedFile> files = new ArrayList<>(linkFiles());
    files.addAll(rows);
    if (!trimming.release()) {
      throw new IOException(name() + " took too long to be pinned");
    }
    requireLead();
    return files;
  }

  /**
   * A file may be renamed meanwhile, or followers may commit an entry before it is written here.
   */
  private List<PinnedFile> linkFiles() throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return DiskImage.pin(replica.disk(), lastEntry, pins);
      } catch (IOException e) {
        if (attempt == ATTEMPTS) {
          throw e;
        }
        FileUtils.deleteFully(pins.resolve(name()));
        Thread.sleep(BETWEEN_ATTEMPTS_MS);
      }
    }
  }

  private void requireLead() throws IOException {
    if (leaderTerm.isOver()) {
      throw new IOException("the leader of " + name() + " has changed");
    }
  }

  @Override
  public void close() {
    var _ = trimming.release();
    Optional.ofNullable(commands).ifPresent(Hold.Grip::release);
  }
}
