package obligo.cli.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import obligo.cli.Subcommand;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.formats.Format;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo backup}. */
@Command(
    name = "backup",
    description = {
      "Back up a running cluster into a folder, and print the backup's name.",
      "Only what the folder lacks is copied. With --verify, check a backup instead."
    },
    footer = {
      "",
      "Examples:",
      "  ./obligo backup /backups/obligo --data cluster --keep 30",
      "  ./obligo backup /backups/obligo --verify"
    })
public final class BackupCommand implements Subcommand {
  private static final int MOST_FAULTS_SHOWN = 20;

  @Parameters(paramLabel = "FOLDER", description = "Holds this cluster's backups, or is new.")
  Path path = Path.of("");

  @Option(names = "--data", paramLabel = "DIR", description = "The cluster's folder.")
  @Nullable Path data;

  @Option(names = "--keep", paramLabel = "N", description = "Delete all but the newest N.")
  int keep = Integer.MAX_VALUE;

  @Option(
      names = "--rate",
      paramLabel = "MIB",
      description = "The most that each process sends in a second. Default: ${DEFAULT-VALUE}.")
  int rateMib = 32;

  @Option(names = "--verify", description = "Read a whole backup and check it. Needs no cluster.")
  boolean verify;

  @Option(
      names = "--backup",
      paramLabel = "NAME",
      description = "The one to verify, as FOLDER/backups/ lists them. Default: the newest.")
  @Nullable String name;

  /** At a whole backup. Tests wait less. */
  int attempts = Backup.ATTEMPTS;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var folder = new BackupFolder(path);
    if (keep < 1 || rateMib < 1) {
      throw new BadInput("--keep and --rate must be at least 1");
    } else if (verify && keep == Integer.MAX_VALUE) {
      verify(folder, folder.choose(Optional.ofNullable(name)));
    } else if (!verify && data != null && name == null) {
      take(folder, new DataFolder(data));
    } else {
      throw new BadInput(
          "give --data DIR to take a backup, perhaps with --keep; or --verify, perhaps with --backup");
    }
    return 0;
  }

  private void take(BackupFolder folder, DataFolder cluster)
      throws IOException, InterruptedException {
    var backup = new Backup(cluster, Connection.to(cluster), folder, (long) rateMib << 20);
    try (var _ = folder.lock()) {
      backup.makeRoom(keep);
      Manifest manifest = takeMakingRoom(backup);
      if (!showFaults(folder, manifest).isEmpty()) {
        throw new IOException(
            "no backup was made, since those files are damaged. Delete any that are in %s, and for the others rebuild their leader from its peers"
                .formatted(folder.path()));
      }
      List<String> lacking = backup.lacking();
      System.out.println(lacking.isEmpty() ? folder.add(manifest) : folder.addPartial(manifest));
      System.err.printf(
          "it holds %s, and %s were copied%n", size(manifest.bytes()), size(backup.copiedBytes()));
      folder.keep(keep);
      if (!lacking.isEmpty()) {
        throw new IOException(
            "this backup is partial: it lacks the journals of %s, which no process can give. Make another once ./obligo status shows them"
                .formatted(String.join(", ", lacking)));
      }
    }
  }

  private Manifest takeMakingRoom(Backup backup) throws IOException, InterruptedException {
    try {
      return backup.take(attempts);
    } catch (UncheckedIOException cannotWrite) {
      if (!backup.dropPartialOnes(keep)) {
        throw cannotWrite;
      }
      return backup.take(attempts);
    }
  }

  private static void verify(BackupFolder folder, String chosen)
      throws IOException, InterruptedException {
    Manifest manifest = folder.manifest(chosen);
    Format.requireReadable(manifest.formats());
    List<String> faults = showFaults(folder, manifest);
    if (!faults.isEmpty()) {
      throw new BadInput(
          ("the backup %s cannot be restored: %d of its files are missing or damaged. Later backups may"
                  + " share them, so delete the damaged ones, and take another")
              .formatted(chosen, faults.size()));
    }
    System.out.printf(
        "%s is %s: %d files, %s%n",
        chosen,
        BackupFolder.isPartial(chosen) ? "undamaged, but lacks a journal" : "whole",
        manifest.files().size(),
        size(manifest.bytes()));
  }

  private static List<String> showFaults(BackupFolder folder, Manifest manifest)
      throws IOException, InterruptedException {
    List<String> faults = new BackupCheck(folder, manifest).faults();
    faults.stream().limit(MOST_FAULTS_SHOWN).forEach(System.err::println);
    return faults;
  }

  private static String size(long bytes) {
    return String.format(Locale.ROOT, "%.1f MiB", bytes / (double) (1 << 20));
  }
}
