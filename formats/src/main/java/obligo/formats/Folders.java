package obligo.formats;

import java.io.IOException;
import java.io.UncheckedIOException;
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
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** The copy is on its disk when this returns, with its name. */
  public static void copy(Path folder, Path to) throws IOException {
    Path parent = PrivateFiles.createFolders(to.toAbsolutePath().resolveSibling(""));
    for (Path each : walk(folder)) {
      Files.copy(each, to.resolve(folder.relativize(each)), StandardCopyOption.COPY_ATTRIBUTES);
    }
    for (Path copy : walk(to)) {
      DurableFiles.sync(copy);
    }
    DurableFiles.sync(parent);
  }

  public static void delete(Path folder) throws IOException {
    List<Path> parentsFirst = walk(folder);
    for (int at = parentsFirst.size() - 1; at >= 0; at--) {
      Files.delete(parentsFirst.get(at));
    }
  }
}
