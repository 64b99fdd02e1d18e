package obligo.storage.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import obligo.storage.disk.ArchiveFile;
import obligo.storage.disk.Catalog;
import obligo.storage.disk.LossNote;
import obligo.storage.disk.LostList;
import obligo.storage.disk.ReplicaFolder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the files of an archive that have gone bad, and mends them from the other replicas. While
 * one cannot be mended the replica neither leads nor serves. So if no replica has a file, the group
 * stops until an operator accepts its loss.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final long NO_VERDICT = -1;
  private static final long INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** An attempt may download two whole chunks in vain, so the pause after it is so much longer. */
  private static final int PAUSE_PER_ATTEMPT = 10;

  /** It covers two attempts, and no damage that comes later. */
  private static final long CONSENT_NANOS = 2 * INTERVAL_NANOS;

  private record Consent(long beforeEpoch, long givenNanos) {}

  private final ReplicaFolder disk;
  private final Fetcher fetcher;
  private final AtomicLong suspect = new AtomicLong(NO_VERDICT);
  private final AtomicReference<@Nullable Consent> consent = new AtomicReference<>();
  private final AtomicLong lostBefore = new AtomicLong();
  private long dueNanos = System.nanoTime() + INTERVAL_NANOS;
  private long nextInTurn;
  private @Nullable ArchiveFile lacking;
  private @Nullable ArchiveFile beyondRebuilding;
  private volatile Optional<String> complaint = Optional.empty();

  Scrubber(ReplicaFolder disk, Fetcher fetcher) {
    this.disk = disk;
    this.fetcher = fetcher;
  }

  /** Any thread may ask for the files that lead to a verdict to be checked soon. */
  void suspect(long verdict) {
    suspect.set(verdict);
  }

  /** An operator's word that the files which no replica has are gone. Any thread may give it. */
  void acceptLoss(long beforeEpoch) {
    consent.set(new Consent(beforeEpoch, System.nanoTime()));
  }

  /** The epoch before which verdicts have been given up, or 0. Any thread may ask. */
  long lostBefore() {
    return lostBefore.get();
  }

  boolean lacksAFile() {
    return lacking != null;
  }

  /** For an operator, once a file has failed to be mended. Any thread may ask. */
  Optional<String> complaint() {
    return complaint;
  }

  /** Finds what a torn copy leaves: a file that is missing or short. It reads no chunk. */
  void survey() throws IOException {
    surveyFrom(0);
  }

  private void surveyFrom(long verdict) throws IOException {
    catalog().walk(file -> lacksAFile() || file.end() <= verdict ? List.of() : glanceAt(file));
  }

  private List<ArchiveFile> glanceAt(ArchiveFile file) throws IOException {
    if (file.seemsWholeIn(disk.pathOf(file))) {
      return admit(file);
    }
    lacking = file;
    dueNanos = System.nanoTime();
    return List.of();
  }

  /** Mends the file that is lacking, or checks a suspect, or now and then the next in turn. */
  void scrub() throws IOException {
    long began = System.nanoTime();
    boolean isDue = began - dueNanos >= 0;
    if (lacking != null) {
      if (isDue) {
        tryAgain(lacking, began);
      }
      return;
    }
    long suspected = suspect.getAndSet(NO_VERDICT);
    if (catalog().keeps(suspected)) {
      repairPathTo(suspected);
    } else if (isDue) {
      dueNanos = began + INTERVAL_NANOS;
      nextInTurn =
          repairPathTo(catalog().keeps(nextInTurn) ? nextInTurn : catalog().first().count());
    }
  }

  private void tryAgain(ArchiveFile file, long began) throws IOException {
    lacking = null;
    // Retention may have dropped it meanwhile, and then there is nothing to mend.
    repairPathTo(file.namedAfter());
    long now = System.nanoTime();
    dueNanos = now + Math.min(INTERVAL_NANOS, PAUSE_PER_ATTEMPT * (now - began));
    if (!lacksAFile()) {
      surveyFrom(file.first());
      complaint = complaint.filter(_ -> lacksAFile());
    }
  }

  /**
   * Repairs the lists above a verdict, and its chunk. Gives the end of the last that it reached.
   */
  private long repairPathTo(long verdict) throws IOException {
    long[] end = {verdict};
    catalog()
        .walk(
            file -> {
              if (verdict < file.first() || verdict >= file.end()) {
                return List.of();
              }
              end[0] = file.end();
              return repair(file);
            });
    return end[0];
  }

  /** Gives the files that it lists, if it is intact now. */
  private List<ArchiveFile> repair(ArchiveFile file) {
    Path path = disk.pathOf(file);
    try {
      if (!file.isIntactIn(path)) {
        replace(file);
      }
      return admit(file);
    } catch (IOException e) {
      if (complaint.isEmpty()) {
        LOG.error("{} cannot be mended, so this replica serves nothing: {}", path, e.getMessage());
      }
      lacking = file;
      complaint = Optional.of(explain(file));
      return List.of();
    }
  }

  private void replace(ArchiveFile file) throws IOException {
    try {
      fetcher.fetchFile(file);
      disk.adopt(file);
      LOG.warn("{} was damaged, and is replaced with another replica's copy", disk.pathOf(file));
    } catch (Fetcher.NobodyHasIt e) {
      if (rebuild(file)) {
        disk.adopt(file);
        return;
      }
      Consent given = consent.get();
      if (given == null || System.nanoTime() - given.givenNanos > CONSENT_NANOS) {
        throw e;
      }
      disk.giveUp(file, given.beforeEpoch);
      LOG.warn("{} is given up, on the operator's word", disk.pathOf(file));
    }
  }

  /** It may read gigabytes, so after a failure it is tried again only at the next start. */
  private boolean rebuild(ArchiveFile file) {
    if (file.isChunk() || file.equals(beyondRebuilding)) {
      return false;
    }
    try {
      LostList.rebuild(file, disk);
      LOG.warn("No replica has {}, so it is made again from its files", disk.pathOf(file));
      return true;
    } catch (IOException e) {
      LOG.warn("{} cannot be made again: {}", disk.pathOf(file), e.toString());
      beyondRebuilding = file;
      return false;
    }
  }

  private List<ArchiveFile> admit(ArchiveFile file) throws IOException {
    LossNote.epochIn(disk.pathOf(file), file)
        .ifPresent(epoch -> lostBefore.accumulateAndGet(epoch, Math::max));
    return disk.filesListedIn(file);
  }

  private String explain(ArchiveFile file) {
    return ("its verdicts %d to %d cannot be read: %s is missing, cut short or damaged, and no other"
            + " replica has sent a whole one. A replica serves nothing until it has all its verdicts."
            + " If the others are sound, empty this one's folder. If not, restore a backup, or"
            + " give those verdicts up with './obligo accept-loss' while all replicas run")
        .formatted(file.first(), file.end() - 1, disk.root().relativize(disk.pathOf(file)));
  }

  private Catalog catalog() {
    return disk.snapshot().catalog();
  }
}
