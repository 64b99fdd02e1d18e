package obligo.node.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import obligo.formats.DurableFiles;
import obligo.formats.Sha256;
import obligo.language.FolderListing;
import obligo.node.security.Secrets;
import obligo.sources.settings.Sources;

/** The files that an operator changes and copies to the machines, so that a copy can be stale. */
public final class ChangingFiles {
  private ChangingFiles() {}

  /** It rises with each node that is added, and each process that is moved or replaced. */
  public static int revision(Deployment deployment) {
    return deployment.participants()
        + deployment.processes().stream().mapToInt(ProcessSpec::generation).sum();
  }

  /** By the files' names. That of a file which does not exist is empty. */
  public static Map<String, String> digests(Deployment deployment) throws IOException {
    return Map.of(
        "secrets/tokens",
        digest(Secrets.of(deployment).tokens().file()),
        Sources.FILE,
        digest(FolderListing.entry(Path.of(deployment.rules()), Sources.FILE)));
  }

  private static String digest(Path file) throws IOException {
    return DurableFiles.exists(file)
        ? HexFormat.of().formatHex(Sha256.of(Files.readString(file)))
        : "";
  }
}
