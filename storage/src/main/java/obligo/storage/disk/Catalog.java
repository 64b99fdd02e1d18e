package obligo.storage.disk;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.LogPosition;

/**
 * Names all the sealed files of an archive in little room. Whenever it has enough files of one
 * level, they move to a list on the disk, which takes their place here. So the files form trees,
 * and each is vouched for by the checksum in the list above it.
 *
 * <p>Retention moves {@code first} and leaves the roots alone. That way the lists depend only on
 * the log, and replicas that keep different amounts can still mend each other.
 *
 * @param roots the files that are in no list, oldest first
 * @param first where the oldest chunk that is kept begins. Files that end no later may be gone
 */
public record Catalog(List<ArchiveFile> roots, Boundary first, Boundary end) {
  public static final Catalog EMPTY = new Catalog(List.of(), Boundary.START, Boundary.START);

  /** If a retention has just been set, so many go with each snapshot. */
  private static final int MOST_AGED_AT_ONCE = 256;

  /** Is shown files of a catalog, each before those that it lists. */
  @FunctionalInterface
  public interface Visitor {
    /** Gives the files to be shown next: those that this one lists, or none. */
    List<ArchiveFile> visit(ArchiveFile file) throws IOException;
  }

  static Catalog read(ByteReader in) {
    return new Catalog(ArchiveFile.readAll(in), Boundary.read(in), Boundary.read(in));
  }

  void write(ByteWriter out) {
    ArchiveFile.writeAll(roots, out);
    first.write(out);
    end.write(out);
  }

  /** Whether that verdict is in a sealed chunk that is kept. */
  public boolean keeps(long verdict) {
    return verdict >= first.count() && verdict < end.count();
  }

  /** With one more chunk, which ends at that position. It may write lists. */
  Catalog with(ArchiveFile chunk, LogPosition after, int filesInList, ReplicaFolder disk)
      throws IOException {
    List<ArchiveFile> files = new ArrayList<>(roots);
    files.add(chunk);
    while (files.size() >= filesInList
        && files.get(files.size() - filesInList).level() == files.getLast().level()) {
      List<ArchiveFile> newest = files.subList(files.size() - filesInList, files.size());
      ArchiveFile list = ArchiveFile.list(newest, disk);
      newest.clear();
      files.add(list);
    }
    return new Catalog(
        List.copyOf(files), first, new Boundary(after, end.offset() + chunk.bytes()));
  }

  /**
   * Without the chunks that are not needed to keep so much, or have had no verdict after a time.
   * The newest always stays.
   */
  public Catalog retaining(long bytes, Instant after, ReplicaFolder disk, Archive.Repairs repairs) {
    long offset = offsetKeeping(Math.min(bytes, bytesAfter(after, disk)));
    List<ArchiveFile> path = new ArrayList<>();
    Visitor lists =
        file -> {
          path.add(file);
          return disk.filesListedIn(file);
        };
    try {
      return notBefore(boundaryAt(offset, lists));
    } catch (IOException e) {
      // More is kept until the list has been mended.
      repairs.refetch(path.getLast().namedAfter());
      return this;
    }
  }

  /** The offset of the oldest of so many latest bytes, and at least of one. */
  public long offsetKeeping(long bytes) {
    return end.offset() - Math.max(1, bytes);
  }

  /** Where the chunk with that byte begins, or else the nearer end of what is kept. */
  public Boundary boundaryAt(long offset, Visitor lists) throws IOException {
    if (offset >= end.offset()) {
      return end;
    }
    Boundary start = first;
    for (List<ArchiveFile> files = roots; offset > first.offset() && !files.isEmpty(); ) {
      ArchiveFile file = lastFrom(files, Boundary::offset, offset);
      start = file.start();
      files = lists.visit(file);
    }
    return start;
  }

  /** Without what comes before a boundary between its chunks. Any other changes nothing. */
  Catalog notBefore(Boundary boundary) {
    return boundary.count() > first.count() && boundary.count() <= end.count()
        ? new Catalog(roots, boundary, end)
        : this;
  }

  /**
   * The bytes from the oldest chunk on that was written to after a time. A copy that was fetched
   * counts from then, so none is ever taken for older than it is.
   */
  private long bytesAfter(Instant time, ReplicaFolder disk) {
    long verdict = first.count();
    long offset = first.offset();
    try {
      for (int left = MOST_AGED_AT_ONCE; left > 0 && keeps(verdict); left--) {
        ArchiveFile chunk = chunkWith(verdict, disk);
        // A lost list before it stood for more than its own bytes.
        offset = Math.max(first.offset(), chunk.start().offset());
        if (!disk.isOldBy(time, chunk)) {
          break;
        }
        verdict = chunk.end();
        offset += chunk.bytes();
      }
    } catch (IOException e) {
      // More is kept until the file has been mended.
      return end.offset() - offset;
    }
    return end.offset() - offset;
  }

  /** The chunk of a verdict that {@linkplain #keeps is kept}, or the list above it that is lost. */
  ArchiveFile chunkWith(long verdict, ReplicaFolder disk) throws IOException {
    return fileWith(verdict, 0, disk);
  }

  LogPosition positionAfter(ArchiveFile file, ReplicaFolder disk) throws IOException {
    return (keeps(file.end()) ? chunkWith(file.end(), disk).start() : end).position();
  }

  /** The file with a verdict that is kept: the one of that level, or else the highest there is. */
  private ArchiveFile fileWith(long verdict, int level, ReplicaFolder disk) throws IOException {
    ArchiveFile file = lastFrom(roots, Boundary::count, verdict);
    while (file.level() > level && !disk.isLost(file)) {
      file = lastFrom(disk.filesListedIn(file), Boundary::count, verdict);
    }
    return file;
  }

  /**
   * Where the chunk begins that holds a verdict, or would, or else the oldest. It may give an
   * earlier one if a list cannot be read.
   */
  LogPosition boundaryBefore(long verdict, ReplicaFolder disk) {
    if (!keeps(verdict)) {
      return (verdict < first.count() ? first : end).position();
    }
    Boundary start;
    try {
      start = chunkWith(verdict, disk).start();
    } catch (IOException e) {
      // The roots are in memory, so they can always say.
      start = lastFrom(roots, Boundary::count, verdict).start();
    }
    return (start.count() > first.count() ? start : first).position();
  }

  /** Whether this has a file of another catalog, with all that the other keeps beneath it. */
  public boolean includes(ArchiveFile file, Catalog other, ReplicaFolder disk) {
    long oldest = Math.max(file.first(), other.first.count());
    try {
      return keeps(oldest) && fileWith(oldest, file.level(), disk).equals(file);
    } catch (IOException e) {
      // What lies beneath a damaged list is fetched again, and so is the list.
      return false;
    }
  }

  /** Shows the files that are kept, oldest first. */
  public void walk(Visitor visitor) throws IOException {
    walk(roots, visitor, UnaryOperator.identity());
  }

  /** The same, newest first. */
  public void walkBackward(Visitor visitor) throws IOException {
    walk(roots, visitor, List::reversed);
  }

  private void walk(
      List<ArchiveFile> files, Visitor visitor, UnaryOperator<List<ArchiveFile>> order)
      throws IOException {
    for (ArchiveFile file : order.apply(files)) {
      if (file.end() > first.count()) {
        walk(visitor.visit(file), visitor, order);
      }
    }
  }

  /** The last file that begins no later than that. */
  private static ArchiveFile lastFrom(
      List<ArchiveFile> files, ToLongFunction<Boundary> measure, long place) {
    return files.reversed().stream()
        .filter(file -> measure.applyAsLong(file.start()) <= place)
        .findFirst()
        .orElseThrow();
  }
}
