package obligo.formats;

import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Works on a folder with all that is in it. A folder that is not there counts as empty. */
public final class Folders {
  private Folders() {}

  /** The folder itself, and everything beneath it. Each folder comes before what it holds. */
  public static List<Path> walk(Path folder) throws IOException {
    if (!DurableFiles.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> all = Files.walk(folder)) {
      return all.toList();
    }
  }

  /** It may be to another disk. The folder appears there whole, and only then goes from here. */
  public static void move(Path folder, Path to) throws IOException {
    Path parent = PrivateFiles.createFolders(to.toAbsolutePath().resolveSibling(""));
    try {
      Files.move(folder, to, StandardCopyOption.ATOMIC_MOVE);
    } catch (AtomicMoveNotSupportedException e) {
      // It is another disk. Nothing has moved yet, so the folder is copied instead.
      Path draft = parent.resolve(to.getFileName() + ".next");
      for (Path each : walk(folder)) {
        Path copy = draft.resolve(folder.relativize(each));
        DurableFiles.sync(Files.copy(each, copy, StandardCopyOption.COPY_ATTRIBUTES));
      }
      Files.move(draft, to);
      delete(folder);
    }
  }

  public static void delete(Path folder) throws IOException {
    List<Path> parentsFirst = walk(folder);
    for (int at = parentsFirst.size() - 1; at >= 0; at--) {
      Files.delete(parentsFirst.get(at));
    }
  }
}
