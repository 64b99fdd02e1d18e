package obligo.storage.disk;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import obligo.model.BadInput;

/**
 * Makes a list of an archive again from the files that it named. The checksum above it proves the
 * result, so the replicas need agree on nothing.
 */
public final class LostList {
  private LostList() {}

  /** Leaves an intact copy among the incoming files, or throws. It reads all the files in it. */
  public static void rebuild(ArchiveFile list, ReplicaFolder disk) throws IOException {
    List<ArchiveFile> files = list.level() == 1 ? chunksOf(list, disk) : listsOf(list, disk);
    byte[] content = ArchiveFile.encodeList(files);
    if (!list.isContent(content)) {
      throw new IOException("a file beneath " + disk.pathOf(list) + " is missing or damaged too");
    }
    Files.write(disk.incomingPathOf(list), content);
  }

  private static List<ArchiveFile> chunksOf(ArchiveFile list, ReplicaFolder disk)
      throws IOException {
    List<ArchiveFile> chunks = new ArrayList<>();
    for (Boundary next = list.start(); next.count() < list.end(); ) {
      Path file = disk.chunkFile(next.count());
      Boundary end = Archive.scan(file, next, (_, _) -> {});
      chunks.add(
          new ArchiveFile(0, next, end.count(), Files.size(file), ArchiveFile.checksumOf(file)));
      next = end;
    }
    return chunks;
  }

  private static List<ArchiveFile> listsOf(ArchiveFile list, ReplicaFolder disk)
      throws IOException {
    List<ArchiveFile> lists = new ArrayList<>();
    for (long last : namesBeneath(list, disk)) {
      Path file = disk.archiveFile(list.level() - 1, last);
      try {
        lists.add(ArchiveFile.ofList(Files.readAllBytes(file)));
      } catch (BadInput e) {
        throw new IOException(file + " is damaged", e);
      }
    }
    return lists;
  }

  private static SortedSet<Long> namesBeneath(ArchiveFile list, ReplicaFolder disk)
      throws IOException {
    SortedSet<Long> names = new TreeSet<>();
    try (DirectoryStream<Path> all =
        Files.newDirectoryStream(disk.pathOf(list).resolveSibling(""))) {
      for (Path file : all) {
        String name = file.getFileName().toString();
        if (name.matches("\\d{1,18}\\.list" + (list.level() - 1))) {
          names.add(Long.parseLong(name.substring(0, name.indexOf('.'))));
        }
      }
    }
    return names.subSet(list.first(), list.end());
  }
}
