package obligo.node.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file that an operator may replace while a process runs. */
public final class WatchedFile {
  private final Path path;
  private @Nullable List<Object> stamp;

  public WatchedFile(Path path) {
    this.path = path;
    this.stamp = stampOf(path);
  }

  public Path path() {
    return path;
  }

  /** Whether it has changed since this was last asked. It costs one system call. */
  public synchronized boolean changed() {
    List<Object> before = stamp;
    stamp = stampOf(path);
    return !stamp.equals(before);
  }

  /** Makes the file count as changed, for a caller that could not use what it read. */
  public synchronized void readAgain() {
    stamp = null;
  }

  private static List<Object> stampOf(Path path) {
    try {
      BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
      return Arrays.asList(file.fileKey(), file.lastModifiedTime(), file.size());
    } catch (IOException missing) {
      // That counts as a change, and whoever then reads the file reports why it cannot.
      return List.of();
    }
  }
}
