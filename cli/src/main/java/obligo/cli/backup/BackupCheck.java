package obligo.cli.backup;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import obligo.cli.backup.Manifest.Entry;
import obligo.formats.Folders;
import obligo.model.BadInput;
import obligo.storage.GroupImage;
import obligo.storage.Parallel;

/**
 * Reads a whole backup. A file may have been damaged before it was copied, so each group's files
 * are also given to the readers with which a replica starts.
 */
record BackupCheck(BackupFolder folder, Manifest manifest) {
  /** Empty if it can be restored. */
  List<String> faults() throws IOException, InterruptedException {
    List<String> ofFiles = present(Parallel.map(manifest.files(), this::faultOf));
    if (!ofFiles.isEmpty()) {
      return ofFiles;
    }
    Map<Integer, List<Entry>> groups =
        manifest.files().stream()
            .filter(it -> it.group() != Manifest.CONFIGURATION)
            .collect(groupingBy(Entry::group));
    return present(Parallel.map(List.copyOf(groups.values()), this::faultOfGroup));
  }

  private Optional<String> faultOf(Entry entry) {
    try {
      folder.copy(entry, OutputStream.nullOutputStream());
      return Optional.empty();
    } catch (BadInput e) {
      return Optional.of(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      return Optional.of(folder.pathOf(entry.sha256()) + " cannot be read: " + e);
    }
  }

  private Optional<String> faultOfGroup(List<Entry> entries) throws IOException {
    Path scratch = Files.createTempDirectory("obligo-backup");
    try {
      for (Entry entry : entries) {
        Path link = scratch.resolve(entry.name());
        Files.createDirectories(link.resolveSibling(""));
        Files.createSymbolicLink(link, folder.pathOf(entry.sha256()).toAbsolutePath());
      }
      return faultOfImage(scratch, Path.of(entries.getFirst().name()).getName(0));
    } finally {
      Folders.delete(scratch);
    }
  }

  private static Optional<String> faultOfImage(Path scratch, Path replica) {
    try {
      new GroupImage(scratch.resolve(replica)).verify();
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(
          "%s would not start as its leader gave it: %s"
              .formatted(replica, String.valueOf(e.getMessage()).replace(scratch + "/", "")));
    }
  }

  private static List<String> present(List<Optional<String>> faults) {
    return faults.stream().flatMap(Optional::stream).toList();
  }
}
