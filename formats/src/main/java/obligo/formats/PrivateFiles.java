package obligo.formats;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Makes files and folders that only their owner can use, from their first moment. */
public final class PrivateFiles {
  private static final Set<PosixFilePermission> FILE = PosixFilePermissions.fromString("rw-------");
  private static final Set<PosixFilePermission> FOLDER =
      PosixFilePermissions.fromString("rwx------");

  private PrivateFiles() {}

  /** Opens a file for writing, and makes it if there is none. What it holds is kept. */
  public static FileChannel open(Path file) throws IOException {
    Set<OpenOption> options = Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    return FileChannel.open(file, options, PosixFilePermissions.asFileAttribute(FILE));
  }

  /** Makes a folder and any above it that are missing. Those that exist are left as they are. */
  public static Path createFolders(Path folder) throws IOException {
    return Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(FOLDER));
  }

  /** The same, but closes the folder to others if it exists. That hides all that is in it. */
  public static void restrictFolder(Path folder) throws IOException {
    if (!Files.getPosixFilePermissions(createFolders(folder)).equals(FOLDER)) {
      Files.setPosixFilePermissions(folder, FOLDER);
    }
  }
}
