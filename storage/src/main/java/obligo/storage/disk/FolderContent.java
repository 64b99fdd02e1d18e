package obligo.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import obligo.formats.DurableFiles;
import obligo.formats.Folders;

/**
 * A replica's snapshot and the commands that follow on from it, read without changing its folder.
 * They are all held in memory. Like a start, this takes the log as far as it is intact.
 */
public record FolderContent(Snapshot snapshot, List<Pieces.Command> commands) {
  public static Snapshot snapshotOf(Path folder) throws IOException {
    Path file = folder.resolve("snapshot");
    return DurableFiles.exists(file) ? DiskImage.read(file, file) : Snapshot.NONE;
  }

  public static FolderContent of(Path folder) throws IOException {
    Snapshot snapshot = snapshotOf(folder);
    List<Path> files = new ArrayList<>(Folders.walk(folder.resolve("sealed")));
    files.addAll(Folders.walk(folder.resolve("raft")));
    List<Pieces.Command> commands = new ArrayList<>();
    var pieces = new Pieces();
    long[] next = {snapshot.last().getIndex() + 1};
    var reader =
        new SegmentReader(
            (entry, _) -> {
              if (entry.getIndex() == next[0]) {
                next[0]++;
                Pieces.Command command = pieces.join(entry);
                if (command != null && command.bytes().length > 0) {
                  commands.add(command);
                }
              }
            });
    for (Path segment : Salvage.segmentsAmong(files)) {
      var _ = reader.read(segment, Files.readAllBytes(segment));
    }
    return new FolderContent(snapshot, commands);
  }
}
