package obligo.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;

/**
 * Makes a file unreadable as text for a while, and mends it with its size and time unchanged, as
 * {@code chmod} would. A mode would not stop a test that runs as root.
 */
public final class Unreadable {
  private Unreadable() {}

  public static void during(Path file, Runnable action) throws IOException {
    byte[] sound = Files.readAllBytes(file);
    byte[] spoiled = new byte[sound.length];
    Arrays.fill(spoiled, (byte) 0xff);
    FileTime written = FileTime.fromMillis(0);
    Files.setLastModifiedTime(Files.write(file, spoiled), written);
    action.run();
    Files.setLastModifiedTime(Files.write(file, sound), written);
  }
}
