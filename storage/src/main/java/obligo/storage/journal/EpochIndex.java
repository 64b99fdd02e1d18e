package obligo.storage.journal;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import obligo.storage.Settings;
import obligo.storage.disk.Pieces;
import obligo.storage.raft.Machine;

/**
 * Where in the log each epoch lies. Only the latest commands have an entry each. Older ones share
 * an entry with their neighbours, and are told apart by reading them again, so that a journal which
 * cannot be trimmed does not fill the heap.
 */
final class EpochIndex {
  private static final int CACHED_RUNS = 4;

  /**
   * A run of commands of batches, which speak of the epochs {@code from} to {@code through}.
   *
   * @param span its term is that of the last command
   * @param bytes those of its commands, and of any others since the entry before
   */
  record Entry(
      Pieces.Span span, long from, long through, Frontier after, long bytes, int commands) {
    private Entry followedBy(Entry next) {
      var both = new Pieces.Span(next.span.term(), span.first(), next.span.last());
      return new Entry(
          both, from, next.through, next.after, bytes + next.bytes, commands + next.commands);
    }
  }

  private final Machine.Commands log;
  private final int mostLatest;
  private final int bytesInRun;
  private final List<Entry> entries = new ArrayList<>();
  private final SequencedMap<Entry, List<Entry>> cachedRuns = new LinkedHashMap<>();

  /** How many of the oldest entries have been joined as far as they will be. */
  private int joined;

  EpochIndex(Settings settings, Machine.Commands log) {
    this.log = log;
    this.mostLatest = settings.entriesInHeap();
    this.bytesInRun = settings.segmentBytes();
  }

  synchronized int size() {
    return entries.size();
  }

  synchronized void add(Entry entry) {
    entries.add(entry);
    if (entries.size() - joined > mostLatest) {
      Entry run = entries.get(joined);
      int end = joined + 1;
      while (run.commands < mostLatest / 8 && run.bytes + entries.get(end).bytes <= bytesInRun) {
        run = run.followedBy(entries.get(end++));
      }
      entries.set(joined++, run);
      entries.subList(joined, end).clear();
    }
  }

  /** Forgets the entries that end before an epoch, and gives the last of them. */
  synchronized Optional<Entry> dropBefore(long epoch) {
    List<Entry> dropped = entries.subList(0, Batches.firstReaching(epoch, entries, Entry::through));
    Optional<Entry> last = dropped.isEmpty() ? Optional.empty() : Optional.of(dropped.getLast());
    joined = Math.max(0, joined - dropped.size());
    dropped.clear();
    cachedRuns.keySet().removeIf(run -> run.through < epoch);
    return last;
  }

  /** Picks out the entries, and runs of them, that speak of an epoch. It reads nothing. */
  synchronized List<Entry> runsOf(long epoch) {
    return speakingOf(epoch, entries);
  }

  /** One entry for each command of these runs that speaks of the epoch. It may read the log. */
  List<Entry> commandsOf(long epoch, List<Entry> runs) throws IOException {
    List<Entry> found = new ArrayList<>();
    for (Entry run : runs) {
      found.addAll(run.commands == 1 ? List.of(run) : speakingOf(epoch, split(run)));
    }
    return found;
  }

  private static List<Entry> speakingOf(long epoch, List<Entry> entries) {
    int from = Batches.firstReaching(epoch, entries, Entry::through);
    int to = from;
    while (to < entries.size() && entries.get(to).from <= epoch) {
      to++;
    }
    return List.copyOf(entries.subList(from, to));
  }

  private List<Entry> split(Entry run) throws IOException {
    List<Entry> parts;
    synchronized (this) {
      parts = cachedRuns.get(run);
    }
    if (parts == null) {
      parts = read(run);
    }
    synchronized (this) {
      cachedRuns.putLast(run, parts);
      if (cachedRuns.size() > CACHED_RUNS) {
        cachedRuns.pollFirstEntry();
      }
    }
    return parts;
  }

  private List<Entry> read(Entry run) throws IOException {
    List<Entry> parts = new ArrayList<>();
    for (Pieces.Command command : log.read(run.span)) {
      long from = parts.isEmpty() ? run.from : parts.getLast().after.next().epoch();
      JournalCommand.reachOf(command.bytes())
          .map(reach -> new Entry(command.span(), from, reach.through(), reach.after(), 0, 1))
          .ifPresent(parts::add);
    }
    if (parts.size() != run.commands) {
      throw new IOException(run.span + " no longer holds the commands that were applied");
    }
    return parts;
  }
}
