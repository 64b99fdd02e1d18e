package obligo.storage.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file opens, but the disk does not give its bytes, as with a bad sector. */
public final class FailedRead extends IOException {
  private final String file;

  private FailedRead(Path file, IOException cause) {
    super(file + " cannot be read: " + cause.getMessage(), cause);
    this.file = file.toString();
  }

  /** Reads all of a file. A failure to open it is thrown as it is. */
  static byte[] orBytesOf(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw e instanceof FileSystemException ? e : new FailedRead(file, e);
    }
  }

  public Path file() {
    return Path.of(file);
  }
}
