package obligo.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.formats.DurableFiles;
import obligo.formats.LogPosition;

/**
 * An empty file whose name says where an archive begins, until its snapshot says so too. A full
 * disk has no room for a new snapshot before chunks are deleted, and after a crash between the two
 * those would count as lost.
 *
 * <pre>
 * name = "dropped-" count "-" history "-" offset
 * </pre>
 */
final class DropMark {
  private static final Pattern NAME =
      Pattern.compile("dropped-(\\d{1,18})-(\\d{1,10})-(\\d{1,18})");

  private final Path folder;

  DropMark(Path folder) {
    this.folder = folder;
  }

  void set(Boundary first) throws IOException {
    String name =
        "dropped-" + first.count() + "-" + first.position().history() + "-" + first.offset();
    DurableFiles.sync(Files.write(folder.resolve(name), new byte[0]));
    DurableFiles.sync(folder);
  }

  /** The start of the log, if there is no mark. */
  Boundary read() throws IOException {
    return ReplicaFolder.list(folder).stream()
        .map(file -> NAME.matcher(file.getFileName().toString()))
        .filter(Matcher::matches)
        .map(DropMark::boundaryIn)
        .max(Comparator.comparingLong(Boundary::count))
        .orElse(Boundary.START);
  }

  void clear() throws IOException {
    ReplicaFolder.deleteFrom(folder, file -> NAME.matcher(file.getFileName().toString()).matches());
  }

  private static Boundary boundaryIn(Matcher name) {
    var position = new LogPosition(Long.parseLong(name.group(1)), Integer.parseInt(name.group(2)));
    return new Boundary(position, Long.parseLong(name.group(3)));
  }
}
