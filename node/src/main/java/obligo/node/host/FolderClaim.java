package obligo.node.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import obligo.formats.DurableFiles;
import obligo.formats.Format;
import obligo.formats.UnreadableData;
import obligo.model.BadInput;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process from reading a folder that was written in formats that it does not know, or under
 * other rules, seats or names. It looks at the folder's label before anything else in the folder is
 * touched. A folder of an earlier format level gets this build's label first, so the earlier
 * release refuses it before it can meet a file that it would not understand.
 *
 * <pre>
 * label = "obligo" digest process newline manifest newline checksum newline
 * </pre>
 *
 * Every build must read every other's label, so its layout has no version and never changes.
 */
public final class FolderClaim {
  static final String ADVICE =
      ". Run the build that wrote this data. Or, if its other replicas are sound, move the folder"
          + " away, and the process will catch up from them";

  private static final Logger LOG = LoggerFactory.getLogger(FolderClaim.class);

  /** A second copy of the label, which counts if the first is damaged. */
  private static final String SPARE = "owner-spare";

  /** Before formats had versions, a label was its first line alone. */
  private static final Pattern LABEL =
      Pattern.compile("(obligo \\p{XDigit}{16} [\\w-]+)\n(?:(.+)\n.+\n)?");

  private record Label(String owner, String manifest) {
    static Optional<Label> parse(String text) {
      Matcher lines = LABEL.matcher(text);
      if (!lines.matches()) {
        return Optional.empty();
      } else if (lines.group(2) == null) {
        return Optional.of(new Label(lines.group(1), ""));
      }
      return Optional.of(new Label(lines.group(1), lines.group(2)))
          .filter(label -> label.text().equals(text));
    }

    String text() {
      String lines = owner + "\n" + manifest + "\n";
      CRC32C checksum = new CRC32C();
      checksum.update(lines.getBytes(ISO_8859_1));
      return lines + Long.toHexString(checksum.getValue()) + "\n";
    }
  }

  private FolderClaim() {}

  public static void claim(Path folder, String process, byte[] clusterDigest) {
    claim(folder, process, clusterDigest, clusterDigest);
  }

  /**
   * The same, but a folder with the former digest is taken over. Whatever runs with that digest
   * refuses it from then on.
   */
  static void claim(Path folder, String process, byte[] clusterDigest, byte[] formerDigest) {
    Path file = folder.resolve("owner");
    String owner = ownerLine(clusterDigest, process);
    var label = new Label(owner, Format.manifest(Format.Scope.STORED));
    try {
      Optional<Label> found = labelOf(folder, file);
      if (found.isEmpty() && DurableFiles.exists(file)) {
        // That is no reason to stay down: peers check the digest, and each file has its version.
        LOG.warn("{} is damaged, and is written anew", file);
      }
      Optional<Label> known = found.isPresent() ? found : labelOf(folder, folder.resolve(SPARE));
      known.ifPresent(it -> check(folder, it, List.of(owner, ownerLine(formerDigest, process))));
      if (found.equals(Optional.of(label))) {
        return;
      } else if (found.isPresent()) {
        LOG.info("Raising {} to format level {}", folder, Format.LEVEL);
        if (!found.get().owner().equals(owner)) {
          LOG.warn(
              "{} was written by the old core, and is taken over for good. Only a backup from before now opens in an earlier release",
              folder);
        }
      }
      DurableFiles.replaceSecret(file, label.text());
      DurableFiles.replaceSecret(folder.resolve(SPARE), label.text());
    } catch (IOException e) {
      throw new BadInput("cannot use the data folder " + folder + ": " + e, e);
    }
  }

  /**
   * Empty if it is missing or damaged. A first line alone is a torn label, and not one from before
   * formats had versions, if the folder has a file that only later builds write.
   */
  private static Optional<Label> labelOf(Path folder, Path file) throws IOException {
    if (!DurableFiles.exists(file)) {
      return Optional.empty();
    }
    boolean hasVersions =
        DurableFiles.exists(folder.resolve(SPARE))
            || DurableFiles.exists(folder.resolve(ControlWitness.FILE));
    return Label.parse(Files.readString(file, ISO_8859_1))
        .filter(label -> !hasVersions || !label.manifest().isEmpty());
  }

  private static String ownerLine(byte[] digest, String process) {
    return "obligo " + HexFormat.of().formatHex(digest) + " " + process;
  }

  private static void check(Path folder, Label found, List<String> owners) {
    try {
      Format.requireReadable(found.manifest());
    } catch (UnreadableData e) {
      throw new UnreadableData(folder + " cannot be read: " + e.getMessage() + ADVICE);
    }
    if (!owners.contains(found.owner())) {
      throw new BadInput(
          folder
              + " was written by another process, on the other side of a restore, or with other rules, nodes, seats or undeclared_types. Start"
              + " with the ones that the cluster began with, or with an empty folder");
    }
  }
}
