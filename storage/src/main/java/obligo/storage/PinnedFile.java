package obligo.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * A file of a replica that is kept for a backup, and no longer changes.
 *
 * @param name its path in a process's data folder
 * @param stamp two files of one process with equal stamps have equal content
 * @param isShared whether that holds among all the processes of a cluster
 */
public record PinnedFile(
    String name, Path path, long bytes, String stamp, boolean isShared, Check check) {
  /** Reads a file, and throws unless it matches its own checksums. */
  @FunctionalInterface
  public interface Check {
    void of(Path file) throws IOException;
  }

  /** One that is known by its name, its length and the time at which it was last written. */
  public static PinnedFile of(Path pins, Path file, Check check) throws IOException {
    var attributes = Files.readAttributes(file, BasicFileAttributes.class);
    Path name = pins.relativize(file);
    // A file of the log keeps its stamp when it moves to another folder of its replica.
    String stamp =
        "%s %s %d %s"
            .formatted(
                name.getName(0),
                name.getFileName(),
                attributes.size(),
                attributes.lastModifiedTime());
    return new PinnedFile(name.toString(), file, attributes.size(), stamp, false, check);
  }
}
