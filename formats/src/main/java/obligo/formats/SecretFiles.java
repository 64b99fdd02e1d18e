package obligo.formats;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import obligo.model.BadInput;

/** Reads the files of keys, certificates, revocations and tokens. */
public final class SecretFiles {
  private SecretFiles() {}

  /**
   * No command writes an empty one, so that is a copy which has only begun, or has failed.
   *
   * @throws BadInput if it is missing, unreadable or empty
   */
  public static String read(Path file) {
    try {
      String text = Files.readString(file);
      if (text.isEmpty()) {
        throw new BadInput(file + " is empty: copy it here again from the cluster's folder");
      }
      return text;
    } catch (NoSuchFileException e) {
      throw new BadInput(file + " is missing: copy it here from the cluster's folder", e);
    } catch (IOException e) {
      throw new BadInput(file + " cannot be read: " + e, e);
    }
  }
}
