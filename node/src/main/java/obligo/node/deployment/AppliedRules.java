package obligo.node.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.DurableFiles;
import obligo.formats.Format;
import obligo.language.Rulebook;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.sources.settings.SourceHistory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of the versions of the rules, for whoever needs a cluster's sources and cannot ask its
 * control log: a process that starts, a connector, and the commands that pack files. One lies in
 * each process's data folder, and one beside the cluster's own {@code sources.json}. Either may be
 * old or missing.
 *
 * <pre>
 * file = header incarnation count (notice start change)* id
 * </pre>
 *
 * @param incarnation of the control log that had these versions
 */
public record AppliedRules(long incarnation, Rulebook rulebook) {
  public static final String FILE = "applied-rules";

  private static final Logger LOG = LoggerFactory.getLogger(AppliedRules.class);

  /** The sources under the longest copy that this machine has. The paths are absolute. */
  public static SourceHistory sourcesOf(Deployment deployment, WorkloadFolder workload) {
    var atBirth = SourceHistory.of(workload, Rulebook.of(workload.ruleSet()));
    return foldersOf(deployment).stream()
        .flatMap(folder -> in(folder, atBirth.rulebook()).stream())
        .map(AppliedRules::rulebook)
        .max(Comparator.comparingInt(Rulebook::version))
        .map(atBirth::under)
        .orElse(atBirth);
  }

  /** Where a machine may have copies. */
  public static List<Path> foldersOf(Deployment deployment) {
    return Stream.concat(
            Stream.of(deployment.rules()), deployment.processes().stream().map(ProcessSpec::data))
        .map(Path::of)
        .toList();
  }

  /** Empty if the folder has no copy that can be read. */
  public static Optional<AppliedRules> in(Path folder, Rulebook first) {
    Path file = folder.resolve(FILE);
    try {
      return Files.exists(file)
          ? Optional.of(read(Files.readAllBytes(file), first))
          : Optional.empty();
    } catch (IOException | BadInput e) {
      LOG.warn("Going on without {}: {}", file, e.toString());
      return Optional.empty();
    }
  }

  public void saveIn(Path folder) throws IOException {
    DurableFiles.replace(folder.resolve(FILE), toBytes());
  }

  static AppliedRules read(byte[] bytes, Rulebook first) {
    ByteReader in = Format.APPLIED_RULES.open(bytes);
    long incarnation = in.readLong();
    Rulebook book = first;
    for (int left = in.readCount(); left > 0; left--) {
      book = book.extend(in.readVarint(), in.readVarint(), in.readBytes());
    }
    if (in.readLong() != book.id()) {
      throw in.bad("its versions do not have its digest");
    }
    return new AppliedRules(incarnation, book);
  }

  byte[] toBytes() {
    var out = new ByteWriter();
    Format.APPLIED_RULES.writeHeader(out);
    out.writeLong(incarnation);
    out.writeVarint(rulebook.version() - 1);
    for (Rulebook.Version version : rulebook.versions().subList(1, rulebook.version())) {
      out.writeVarint(version.notice());
      out.writeVarint(version.start());
      out.writeBytes(version.change());
    }
    out.writeLong(rulebook.id());
    return out.toByteArray();
  }
}
