package obligo.cli.backup;

import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.formats.Format;
import obligo.formats.Sha256;
import obligo.model.BadInput;
import obligo.node.report.ReportJson;

/**
 * Names every file of one backup.
 *
 * <pre>
 * text = "obligo backup " version " " sha256-of-the-json newline json
 * </pre>
 *
 * @param taken when its groups were cut
 * @param lineage is the same for a cluster and for all that are restored from it
 * @param formats those in which the cluster stored its data
 */
record Manifest(String taken, String lineage, String formats, List<Manifest.Entry> files) {
  /** The group of the files that belong to no replica. */
  static final int CONFIGURATION = -1;

  static final String DEPLOYMENT = "deployment.json";
  static final String SECRETS = "secrets";

  private static final Pattern HEAD = Pattern.compile("obligo backup (\\d{1,9}) (\\w+)\n");

  /**
   * One file.
   *
   * @param name its path in the data folder of each seat of its group, or in the cluster's folder
   * @param stamp by which a later backup knows that it has the file already
   */
  record Entry(int group, String name, long bytes, String stamp, String sha256) {
    Entry {
      boolean staysInside = List.of(name.split("/", -1)).stream().noneMatch(Entry::leadsOut);
      if (!staysInside || !sha256.matches("[0-9a-f]{64}")) {
        throw new BadInput("\"" + name + "\" cannot be a file of a backup");
      }
    }

    private static boolean leadsOut(String part) {
      return part.isEmpty() || part.equals("..");
    }
  }

  static Manifest parse(String text) {
    Matcher head = HEAD.matcher(text);
    if (!head.lookingAt() || !head.group(2).equals(digestOf(text.substring(head.end())))) {
      throw new BadInput("it is damaged or cut short");
    }
    Format.BACKUP.require(Integer.parseInt(head.group(1)));
    return ReportJson.readWhole(text.substring(head.end()), Manifest.class);
  }

  String text() {
    String json = ReportJson.write(this) + "\n";
    return "obligo backup " + Format.BACKUP.version() + " " + digestOf(json) + "\n" + json;
  }

  long bytes() {
    return files.stream().mapToLong(Entry::bytes).sum();
  }

  static String digestOf(String text) {
    return HexFormat.of().formatHex(Sha256.of(text));
  }
}
