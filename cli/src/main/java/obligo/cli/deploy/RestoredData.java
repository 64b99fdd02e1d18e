package obligo.cli.deploy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.formats.DurableFiles;
import obligo.formats.Folders;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.ProcessSpec;
import obligo.node.host.FolderOrigin;

/**
 * The data folders that a restore has made for one machine. Only one pack gets them, so that no
 * later pack holds data that the cluster has left behind. They go from the cluster's folder once
 * that pack is whole, and a note names it until the machine has been seen to run.
 */
record RestoredData(Path root, Deployment deployment, String machine) {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** The parcel comes after the data, so nothing starts from a pack that was cut short. */
  void packWith(Parcel parcel, Path pack) throws IOException {
    List<Path> folders = folders();
    if (DurableFiles.exists(note())) {
      delete(folders);
      requireArrived();
      Files.delete(note());
      folders = List.of();
    }
    for (Path folder : folders) {
      Folders.copy(folder, pack.resolve(root.relativize(folder)));
    }
    parcel.unpackInto(pack);
    if (!folders.isEmpty()) {
      DurableFiles.sync(pack.resolve(".."));
      DurableFiles.replace(note(), pack.toAbsolutePath().toString());
      delete(folders);
      System.err.println("the restored data of " + machine + " has moved to " + pack);
    }
  }

  private List<Path> folders() throws IOException {
    List<Path> folders = new ArrayList<>();
    for (ProcessSpec process : deployment.processesOn(machine)) {
      Path data = Path.of(process.data());
      if (data.startsWith(root) && FolderOrigin.isUnusedCopy(data)) {
        folders.add(data);
      }
    }
    return folders;
  }

  private void requireArrived() throws IOException {
    var reports = new Reports(new Connection(deployment, new DataFolder(root).token()), PATIENCE);
    if (deployment.processesOn(machine).stream()
        .allMatch(it -> reports.complaintAbout(it, _ -> Optional.empty()).isPresent())) {
      throw new BadInput(
          "the restored data of %s is in the pack %s, and that machine does not run. Start it from that pack, or if that is gone, restore again. If it has its data already, give --without-data"
              .formatted(machine, Files.readString(note())));
    }
  }

  /** Each is renamed first, so that half of one is never taken for data. */
  private static void delete(List<Path> folders) throws IOException {
    for (Path folder : folders) {
      Folders.delete(Files.move(folder, folder.resolveSibling(folder.getFileName() + ".packed")));
    }
  }

  private Path note() {
    return root.resolve("packed-for-" + machine);
  }
}
