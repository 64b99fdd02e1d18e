package obligo.cli.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import obligo.cli.cluster.DataFolder;
import obligo.control.ControlState;
import obligo.formats.Folders;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.node.host.ControlWitness;
import obligo.node.report.ReportJson;
import obligo.node.report.RuleHistory;
import obligo.storage.ControlImage;
import obligo.storage.ControlLog;
import obligo.storage.partition.LoggedVersions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Finds the versions of the rules that were made after a backup. Each must start at the epoch that
 * it did, or the events that are sent again would get other verdicts.
 */
final class RestoredRules {
  private static final Pattern PARTITION = Pattern.compile("partition-\\d+");

  /** Something that may know of later versions. */
  private record Witness(String name, Reading reading) {}

  private interface Reading {
    ControlState addTo(ControlState ofBackup, Rulebook first) throws IOException;
  }

  @Option(
      names = "--rules",
      paramLabel = "PATH",
      description =
          "Take the later versions of the rules from this rule-history.json, or this folder of the old cluster or of one of its machines. Default: from the newest backup, and the folders that hold the old tokens.")
  @Nullable Path given;

  /** For a restore that is to undo a change. Verdicts after the backup then differ. */
  @Option(
      names = "--without-later-rules",
      description = "Undo every change of the rules that was made after the backup.")
  boolean withoutLater;

  /** Reads the control log of a backup. */
  static ControlImage imageIn(BackupFolder backups, Manifest manifest, Rulebook first)
      throws IOException {
    Path scratch = Files.createTempDirectory("obligo-restore");
    try {
      for (Manifest.Entry entry : manifest.files()) {
        if (entry.group() == ControlLog.GROUP) {
          Path file = scratch.resolve(entry.name());
          Files.createDirectories(file.resolveSibling(""));
          try (OutputStream out = Files.newOutputStream(file)) {
            backups.copy(entry, out);
          }
        }
      }
      return ControlImage.ofBackup(scratch.resolve(ControlImage.FOLDER), first);
    } finally {
      Folders.delete(scratch);
    }
  }

  /**
   * Returns the backup's state with all the later versions that can be found.
   *
   * @param oldFolders of the old cluster and its machines, which need not be there
   * @param outlived see {@link OldCluster#outlivedFolders}
   */
  ControlState extend(
      ControlState ofBackup,
      Rulebook first,
      BackupFolder backups,
      List<Path> oldFolders,
      List<Path> outlived)
      throws IOException {
    if (withoutLater && given != null) {
      throw new BadInput("give either --rules or --without-later-rules");
    } else if (withoutLater) {
      return ofBackup;
    }
    List<Witness> witnesses = new ArrayList<>();
    for (Path path : given == null ? oldFolders : List.of(given)) {
      if (given == null && outlived.contains(path)) {
        System.err.printf(
            "The rules in %s do not count, since a restored cluster has run in its place.%n", path);
      } else {
        witnesses.addAll(witnessesAt(path));
      }
    }
    if (witnesses.isEmpty() && given != null) {
      throw new BadInput(given + " holds neither a rule-history.json nor a replica of a log");
    }
    if (given == null && outlived.isEmpty()) {
      String newest = backups.names().getLast();
      witnesses.add(
          new Witness(
              "the backup " + newest,
              (known, book) ->
                  known.withVersionsOf(imageIn(backups, backups.manifest(newest), book).state())));
    }
    ControlState longest = ofBackup;
    for (Witness witness : witnesses) {
      longest = join(longest, ask(witness, ofBackup, first), witness);
    }
    // Any witness may be out of date, and nothing in it shows that.
    System.err.printf(
        "The last version of the rules that was found is %d. If the old cluster had a later one,"
            + " restore again with --rules PATH, or the events since then are judged by other rules.%n",
        longest.rulebook().version());
    return longest;
  }

  private ControlState ask(Witness witness, ControlState ofBackup, Rulebook first) {
    try {
      return witness.reading.addTo(ofBackup, first);
    } catch (IOException | UncheckedIOException | BadInput e) {
      String why = "cannot take the rules from %s: %s".formatted(witness.name, e.getMessage());
      if (given != null) {
        throw new BadInput(why, e);
      }
      System.err.println("A later change may go unnoticed, since this " + why);
      return ofBackup;
    }
  }

  private static ControlState join(ControlState known, ControlState told, Witness witness) {
    int had = known.rulebook().version();
    try {
      ControlState both = known.withVersionsOf(told);
      for (int number = had + 1; number <= both.rulebook().version(); number++) {
        System.err.printf(
            "Version %d of the rules came after the backup. It is taken from %s, and starts where it did.%n",
            number, witness.name);
        for (String rule : both.rulebook().version(number).abandoned()) {
          System.err.printf(
              "It abandoned %1$s, whose instances are now judged, since some had verdicts by then. To give up the rest again, apply the rules with --abandon %1$s once the events have been sent again.%n",
              rule);
        }
      }
      return both;
    } catch (BadInput e) {
      throw new BadInput(
          witness.name
              + " has other later versions of the rules than those above. Choose with --rules PATH, or give --without-later-rules",
          e);
    }
  }

  /** The path is a history, or a folder of a cluster, a machine or a process. */
  private static List<Witness> witnessesAt(Path path) throws IOException {
    List<Witness> found = new ArrayList<>();
    Path file = Files.isDirectory(path) ? new DataFolder(path).ruleHistoryFile() : path;
    if (Files.isRegularFile(file)) {
      found.add(
          new Witness(
              file.toString(),
              (known, first) ->
                  known.withVersionsOf(
                      ReportJson.readWhole(Files.readString(file), RuleHistory.class)
                          .state(first))));
    }
    List<Path> processes = new ArrayList<>(List.of(path));
    processes.addAll(childrenOf(path.resolve("data")));
    for (Path process : processes) {
      Path replica = process.resolve(ControlImage.FOLDER);
      if (Files.isDirectory(replica)) {
        found.add(
            new Witness(
                replica.toString(),
                (known, first) ->
                    known.withVersionsOf(ControlImage.ofReplica(replica, first).state())));
      }
      for (Path partition : partitionsOf(process)) {
        found.add(
            new Witness(
                partition.toString(),
                (known, first) ->
                    known.withVersions(
                        ControlWitness.positionIn(process).incarnation(),
                        LoggedVersions.in(partition, first))));
      }
    }
    return found;
  }

  private static List<Path> partitionsOf(Path process) throws IOException {
    return childrenOf(process).stream()
        .filter(it -> PARTITION.matcher(String.valueOf(it.getFileName())).matches())
        .toList();
  }

  private static List<Path> childrenOf(Path folder) throws IOException {
    if (!Files.isDirectory(folder) || !Files.isReadable(folder)) {
      return List.of();
    }
    try (Stream<Path> all = Files.list(folder)) {
      return all.sorted().toList();
    }
  }
}
