package obligo.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import obligo.formats.DurableFiles;
import obligo.formats.Folders;
import obligo.storage.PinnedFile;
import obligo.verdicts.shelf.ShelfFile;

/**
 * Makes second links to all that a replica needs to start as it was after one committed entry.
 * Nothing may save a snapshot or purge the log meanwhile. If something does, this throws.
 */
public final class DiskImage {
  private final ReplicaFolder disk;
  private final Path pins;
  private final List<PinnedFile> files = new ArrayList<>();

  private DiskImage(ReplicaFolder disk, Path pins) {
    this.disk = disk;
    this.pins = pins;
  }

  /** The links lie under {@code pins} as the files do under the process's data folder. */
  public static List<PinnedFile> pin(ReplicaFolder disk, long lastEntry, Path pins)
      throws IOException {
    var image = new DiskImage(disk, pins);
    Snapshot snapshot = image.pinSnapshot();
    if (snapshot.last().getIndex() > lastEntry) {
      throw new IOException(disk.snapshotFile() + " has moved past entry " + lastEntry);
    }
    snapshot.catalog().walk(image::pinArchived);
    for (ShelfFile file : snapshot.shelf().files()) {
      image.pinShelved(file);
    }
    image.pinLog(snapshot.last().getIndex() + 1, lastEntry);
    return image.files;
  }

  /**
   * Reads the snapshot and the log of an image, and changes nothing. Throws if a start would drop
   * any of it. The archive's and shelves' files match the snapshot's checksums when they are sent.
   */
  public static void verify(Path image) throws IOException {
    Path file = image.resolve("snapshot");
    long next =
        (DurableFiles.exists(file) ? read(file, file) : Snapshot.NONE).last().getIndex() + 1;
    for (Path segment : Salvage.segmentsAmong(Folders.walk(image))) {
      if (Salvage.firstIn(segment) > next) {
        throw new IOException(image + " lacks entry " + next);
      }
      next = new SealedFile(segment).last().getIndex() + 1;
    }
  }

  static Snapshot read(Path copy, Path original) throws IOException {
    return Snapshot.decode(Files.readAllBytes(copy))
        .orElseThrow(() -> new IOException(original + " is damaged"));
  }

  private Snapshot pinSnapshot() throws IOException {
    if (!DurableFiles.exists(disk.snapshotFile())) {
      return Snapshot.NONE;
    }
    Path link = link(disk.snapshotFile());
    files.add(PinnedFile.of(pins, link, _ -> {}));
    return read(link, disk.snapshotFile());
  }

  private List<ArchiveFile> pinArchived(ArchiveFile file) throws IOException {
    Path link = link(disk.pathOf(file));
    String name = pins.relativize(link).toString();
    PinnedFile.Check check = checkOf(disk.pathOf(file), file::isIntactIn);
    files.add(
        file.isLostIn(link)
            ? PinnedFile.of(pins, link, check)
            : new PinnedFile(name, link, file.bytes(), name + " " + file, true, check));
    return file.filesListedIn(link);
  }

  private void pinShelved(ShelfFile file) throws IOException {
    Path original = disk.shelf().pathOf(file);
    files.add(
        PinnedFile.of(
            pins, link(original), checkOf(original, copy -> ShelfFolder.isIntactIn(file, copy))));
  }

  private static PinnedFile.Check checkOf(Path original, Predicate<Path> isIntact) {
    return copy -> {
      if (!isIntact.test(copy)) {
        throw new IOException(original + " is damaged");
      }
    };
  }

  private void pinLog(long first, long last) throws IOException {
    var segments = new TreeMap<Long, Path>();
    for (Path directory : disk.logDirectories()) {
      Salvage.segments(directory).forEach(file -> segments.put(Salvage.firstIn(file), file));
    }
    for (long next = first; next <= last; ) {
      var found = segments.floorEntry(next);
      if (found == null || Salvage.lastIn(found.getValue()) < next) {
        throw new IOException(disk.root() + " lacks entry " + next);
      }
      Path segment = found.getValue();
      Path pinned = Salvage.lastIn(segment) <= last ? link(segment) : copyThrough(segment, last);
      files.add(PinnedFile.of(pins, pinned, SealedFile::new));
      next = Salvage.lastIn(pinned) + 1;
    }
  }

  /** Later entries may not be committed, and would not fit the other groups' images. */
  private Path copyThrough(Path segment, long last) throws IOException {
    Path copy = placeOf(segment).resolveSibling("log_" + Salvage.firstIn(segment) + "-" + last);
    Files.write(copy, Files.readAllBytes(segment));
    return Files.write(copy, new SealedFile(copy).withoutWhatFollows());
  }

  private Path link(Path file) throws IOException {
    Path link = placeOf(file);
    SealedLog.link(file, link.resolveSibling(""));
    return link;
  }

  private Path placeOf(Path file) throws IOException {
    Path place = pins.resolve(disk.root().resolveSibling("").relativize(file));
    Files.createDirectories(place.resolveSibling(""));
    return place;
  }
}
