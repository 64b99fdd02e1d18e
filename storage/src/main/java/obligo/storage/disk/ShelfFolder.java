package obligo.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.formats.DurableFiles;
import obligo.verdicts.shelf.ShelfFile;
import obligo.verdicts.shelf.ShelfManifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a partition's shelves in one replica's directory. The state machine writes them, and
 * the supervisor syncs and deletes them as it saves snapshots. The folder is made for the first
 * one.
 */
public final class ShelfFolder {
  private static final Logger LOG = LoggerFactory.getLogger(ShelfFolder.class);
  private static final Pattern NAME = Pattern.compile("(\\d{1,18})-\\p{XDigit}+\\.shelf");

  private final Path root;
  private final Path folder;
  private final Path incoming;

  ShelfFolder(Path root, Path incoming) {
    this.root = root;
    this.folder = root.resolve("shelf");
    this.incoming = incoming;
  }

  public Path pathOf(ShelfFile file) {
    return folder.resolve(nameOf(file));
  }

  public Path incomingPathOf(ShelfFile file) {
    return incoming.resolve(nameOf(file));
  }

  /** One that is missing, or lies on a bad sector, is as good as damaged. */
  public static boolean isIntactIn(ShelfFile file, Path copy) {
    try {
      return Files.size(copy) == file.bytes() && file.hasContent(Files.readAllBytes(copy));
    } catch (IOException e) {
      LOG.debug("{} cannot be read", copy, e);
      return false;
    }
  }

  /** Puts a fetched file in its place, durably. */
  public void adopt(ShelfFile file) throws IOException {
    create();
    ReplicaFolder.adopt(incomingPathOf(file), pathOf(file));
    syncNames();
  }

  void create() throws IOException {
    Files.createDirectories(folder);
  }

  /** Takes the files of a fetched snapshot that the saved one lacks. */
  void adoptAll(ShelfManifest fetched, ShelfManifest saved) throws IOException {
    for (ShelfFile file : fetched.filesNotIn(saved)) {
      create();
      ReplicaFolder.adopt(incomingPathOf(file), pathOf(file));
    }
  }

  void syncAll(ShelfManifest next, ShelfManifest saved) throws IOException {
    for (ShelfFile file : next.filesNotIn(saved)) {
      DurableFiles.sync(pathOf(file));
    }
  }

  void syncNames() throws IOException {
    if (DurableFiles.exists(folder)) {
      DurableFiles.sync(folder);
      DurableFiles.sync(root);
    }
  }

  /**
   * Deletes the files that a new snapshot has outlived. Those of the one before stay, for a
   * follower that is fetching it.
   */
  void deleteOutlived(ShelfManifest newest, ShelfManifest before) throws IOException {
    deleteBelow(newest.next(), newest, before);
  }

  /** At a start: a sync of any other may have failed, and the log makes them again. */
  void keepOnly(ShelfManifest saved) throws IOException {
    deleteBelow(Long.MAX_VALUE, saved);
  }

  private void deleteBelow(long number, ShelfManifest... needed) throws IOException {
    if (!DurableFiles.exists(folder)) {
      return;
    }
    Set<String> kept = namesIn(needed);
    ReplicaFolder.deleteFrom(
        folder,
        path -> {
          String name = path.getFileName().toString();
          return numberIn(name).orElse(number) < number && !kept.contains(name);
        });
  }

  static Set<String> namesIn(ShelfManifest... manifests) {
    Set<String> names = new HashSet<>();
    for (ShelfManifest manifest : manifests) {
      manifest.files().forEach(file -> names.add(nameOf(file)));
    }
    return names;
  }

  /** Empty unless a shelf's file could have that name. */
  static OptionalLong numberIn(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches() ? OptionalLong.of(Long.parseLong(parts.group(1))) : OptionalLong.empty();
  }

  Path folder() {
    return folder;
  }

  private static String nameOf(ShelfFile file) {
    return file.number() + "-" + Long.toHexString(file.checksum()) + ".shelf";
  }
}
