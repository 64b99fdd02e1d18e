package obligo.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.formats.DurableFiles;

/**
 * What a replica has fetched and not yet installed. A file gets its name only once it is checked
 * and synced, and that name has its checksum. So it outlasts a failed fetch or a restart, and need
 * not be read again.
 *
 * <pre>
 * FIRST.chunk-CRC, LAST.listN-CRC   files of an archive
 * N-CRC.shelf                       files of shelves
 * NAME.next                         the beginning of one of those, or of a seat's snapshot
 * </pre>
 */
public final class IncomingFolder {
  private static final String DRAFT = ".next";
  private static final Pattern ARCHIVED =
      Pattern.compile("(\\d{1,18})\\.(?:chunk|list\\d+)-\\p{XDigit}+");

  private final Path folder;

  IncomingFolder(Path folder) {
    this.folder = folder;
  }

  Path pathOf(Path inArchive, long checksum) {
    return folder.resolve(inArchive.getFileName() + "-" + Long.toHexString(checksum));
  }

  public Path snapshotOf(int seat) {
    return folder.resolve("snapshot-" + seat + DRAFT);
  }

  public static Path draftOf(Path file) {
    return file.resolveSibling(file.getFileName() + DRAFT);
  }

  public static boolean isDraft(Path file) {
    return file.toString().endsWith(DRAFT);
  }

  /** The name that a file has, or that a draft will get. */
  public static String finishedNameOf(Path file) {
    String name = file.getFileName().toString();
    return isDraft(file) ? name.substring(0, name.length() - DRAFT.length()) : name;
  }

  /** Gives a checked draft its name, or deletes it. */
  public static void finish(Path file) throws IOException {
    ReplicaFolder.adopt(draftOf(file), file);
  }

  /** Takes a file that was set aside for a finished one, if it passes the check. */
  public static void reuse(Path setAside, Path file, Predicate<Path> isIntact) throws IOException {
    if (DurableFiles.exists(setAside) && isIntact.test(setAside)) {
      Files.move(setAside, draftOf(file), StandardCopyOption.REPLACE_EXISTING);
      finish(file);
    }
  }

  /** At a start: a draft's sync may have failed, and then it reads as whole though it is not. */
  void keepFinished() throws IOException {
    Files.createDirectories(folder);
    ReplicaFolder.deleteFrom(
        folder,
        file -> {
          String name = file.getFileName().toString();
          return !ARCHIVED.matcher(name).matches() && ShelfFolder.numberIn(name).isEmpty();
        });
  }

  /** Deletes the files that a fetch of this snapshot has no use for. */
  public void keepOnlyFor(Snapshot wanted) throws IOException {
    var shelved = ShelfFolder.namesIn(wanted.shelf());
    long first = wanted.catalog().first().count();
    delete(verdict -> verdict < first, name -> !shelved.contains(name));
  }

  /** Deletes the files that the replica has made for itself, since it caught up by the log. */
  void dropOutlived(Snapshot saved) throws IOException {
    delete(
        verdict -> verdict < saved.catalog().end().count(),
        name -> ShelfFolder.numberIn(name).orElseThrow() < saved.shelf().next());
  }

  private void delete(LongPredicate archivedAs, Predicate<String> shelvedAs) throws IOException {
    ReplicaFolder.deleteFrom(
        folder,
        file -> {
          String name = finishedNameOf(file);
          Matcher archived = ARCHIVED.matcher(name);
          return archived.matches()
              ? archivedAs.test(Long.parseLong(archived.group(1)))
              : ShelfFolder.numberIn(name).isPresent() && shelvedAs.test(name);
        });
  }

  void clear() throws IOException {
    ReplicaFolder.deleteFrom(Files.createDirectories(folder), _ -> true);
  }
}
