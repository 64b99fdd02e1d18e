package obligo.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import obligo.formats.VerdictBlock;
import obligo.model.Epochs;
import obligo.model.Verdict;
import obligo.storage.StoredBlock;
import obligo.storage.VerdictProbe;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link FileSummary} of each sealed file of an archive, so that readers can pass over
 * most. Each replica makes its own, on a thread that exists only while there is work. They are
 * never synced or copied: a file with no good summary may hold anything, and gets a new one.
 */
final class ArchiveIndex implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveIndex.class);
  private static final int MOST_WAITING = 1024;

  /** Reads some blocks, from the one with that verdict on. */
  @FunctionalInterface
  interface Blocks {
    List<StoredBlock> read(long from) throws IOException;
  }

  private final ReplicaFolder disk;
  private final Blocks blocks;
  private final Set<ArchiveFile> waiting = ConcurrentHashMap.newKeySet();
  private final ThreadPoolExecutor thread =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("archive-index").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private volatile Catalog catalog = Catalog.EMPTY;

  ArchiveIndex(ReplicaFolder disk, Blocks blocks) {
    this.disk = disk;
    this.blocks = blocks;
  }

  /** Has the files summarized that are new in this catalog. It never blocks. */
  void follow(Catalog next) {
    long known = catalog.end().count();
    catalog = next;
    for (ArchiveFile file : next.roots().reversed()) {
      if (file.end() > known) {
        later(file, false);
      }
    }
  }

  /** Whether that file, or any that it lists, may have what the probe wants. */
  boolean mayHold(ArchiveFile file, VerdictProbe probe) {
    try {
      return FileSummary.mayHold(subject(file), probe);
    } catch (IOException unusable) {
      // The search reads the file itself, and its summary is made again.
      later(file, true);
      return true;
    }
  }

  private void later(ArchiveFile file, boolean anew) {
    if (waiting.size() < MOST_WAITING && waiting.add(file)) {
      thread.execute(() -> summarize(file, anew));
    }
  }

  private void summarize(ArchiveFile file, boolean anew) {
    try {
      var _ = anew ? make(file) : readOrMake(file);
    } catch (IOException | RuntimeException e) {
      if (!thread.isShutdown() && file.end() > catalog.first().count()) {
        LOG.warn("{} has no index yet, so searches read it: {}", disk.pathOf(file), e.toString());
      }
    } finally {
      waiting.remove(file);
    }
  }

  private FileSummary.Subject subject(ArchiveFile file) {
    return new FileSummary.Subject(
        file, Math.max(file.first(), catalog.first().count()), disk.summaryOf(file));
  }

  private FileSummary readOrMake(ArchiveFile file) throws IOException {
    try {
      return FileSummary.read(subject(file));
    } catch (IOException unusable) {
      // A summary holds nothing that its file does not.
      return make(file);
    }
  }

  private FileSummary make(ArchiveFile file) throws IOException {
    FileSummary.Subject subject = subject(file);
    var summary = new FileSummary();
    var keys = new KeyPages(0);
    if (disk.isLost(file)) {
      // Another replica's copy may yet take its place, so nothing is ruled out.
      for (Verdict kind : Verdict.values()) {
        summary.epochsOf(kind).add(0, Epochs.FOREVER);
      }
    } else if (file.isChunk()) {
      var counted = new LongSummaryStatistics();
      scan(file, summary, counted);
      if (counted.getCount() > 0) {
        keys = new KeyPages(counted.getCount());
        scan(file, summary, keys::add);
      }
    }
    for (ArchiveFile listed : disk.filesListedIn(file)) {
      FileSummary part = listed.end() > subject.first() ? readOrMake(listed) : new FileSummary();
      for (Verdict kind : Verdict.values()) {
        summary.epochsOf(kind).addAll(part.epochsOf(kind));
      }
    }
    Files.createDirectories(disk.indexFolder());
    summary.write(subject, keys);
    return summary;
  }

  private void scan(ArchiveFile chunk, FileSummary summary, LongConsumer keys) throws IOException {
    var sink = new ChunkKeys(keys);
    VerdictBlock.Stretches unmet =
        (_, epoch, kind) -> {
          summary.epochsOf(kind).add(epoch, epoch);
          return kind != Verdict.MET;
        };
    for (long next = chunk.first(); next < chunk.end(); ) {
      if (thread.isShutdown()) {
        throw new IOException("the archive is closed");
      }
      for (StoredBlock block : blocks.read(next)) {
        new VerdictBlock(block.bytes()).replay(unmet, sink);
        next = block.end();
      }
    }
  }

  @Override
  public void close() {
    thread.close();
  }
}
