package obligo.node.host;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import obligo.formats.DurableFiles;
import obligo.model.BadInput;

/** Keeps a process from reading a folder that was written under other rules, seats or names. */
final class FolderClaim {
  private FolderClaim() {}

  static void claim(Path folder, String process, byte[] clusterDigest) {
    Path file = folder.resolve("owner");
    String owner = "obligo " + HexFormat.of().formatHex(clusterDigest) + " " + process + "\n";
    try {
      String found =
          Files.exists(file)
              ? new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1)
              : "";
      if (!found.matches("obligo \\p{XDigit}{16} [\\w-]+\n")) {
        // A damaged label is no reason to stay down: the other processes check the digest too.
        DurableFiles.replaceSecret(file, owner);
      } else if (!found.equals(owner)) {
        throw new BadInput(
            folder
                + " was written by another process, or with other rules, nodes, seats or undeclared_types. Start"
                + " with the ones that the cluster began with, or with an empty folder");
      }
    } catch (IOException e) {
      throw new BadInput("cannot use the data folder " + folder + ": " + e, e);
    }
  }
}
