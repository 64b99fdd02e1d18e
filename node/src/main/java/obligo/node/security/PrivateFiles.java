package obligo.node.security;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Writes files that only their owner can read, at any moment. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Replaces the file in one step, and durably. */
  public static void write(Path file, String text) throws IOException {
    Path folder = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    // A temporary file is born with mode 0600.
    Path draft = Files.createTempFile(folder, ".", ".new");
    Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    try (var entries = FileChannel.open(folder)) {
      entries.force(true);
    }
  }
}
