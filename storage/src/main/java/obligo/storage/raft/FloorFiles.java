package obligo.storage.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import obligo.formats.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link Floor}s of one process in small mapped files that no disk holds. Each start puts
 * a new random mark in the data folder, and takes up only the floors that bear the mark which it
 * found there. So they end with a reboot, with the folder, and with any start that did not keep
 * them.
 *
 * <pre>
 * obligo-UID/KEY                a link to the data folder's lock. KEY is a hash of its path
 * obligo-UID/KEY.PARTICIPANT    layout mark boot's-id cells
 * </pre>
 */
public final class FloorFiles {
  /** Where Linux has a file system in memory that every user can write. */
  public static final Path SHARED_MEMORY = Path.of("/dev/shm");

  /** So many bytes at the start of the lock are the mark. Earlier releases write zeros there. */
  public static final int MARK_BYTES = Long.BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(FloorFiles.class);
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  /** A release that keeps or raises floors in another way must change this. */
  private static final long LAYOUT = 1;

  private static final int HEAD_BYTES = 4 * Long.BYTES;
  private static final int FILE_BYTES = HEAD_BYTES + Floor.CELLS * Long.BYTES;

  private record Place(Path link, byte[] formerHead, byte[] head) {}

  private final Optional<Place> place;

  /** For the process that holds the lock, before it opens any replica. */
  public FloorFiles(Path memory, Path lockFile, FileChannel lock) {
    this.place = tryToPrepare(memory, lockFile, lock);
  }

  /** It is as the last start left it, if that can be trusted, and otherwise new. */
  public Floor open(int participant) {
    try {
      return place.isPresent() ? map(place.get(), participant) : Floor.inTheHeap();
    } catch (IOException e) {
      warn(e);
      return Floor.inTheHeap();
    }
  }

  private static Optional<Place> tryToPrepare(Path memory, Path lockFile, FileChannel lock) {
    try {
      ByteBuffer former = ByteBuffer.allocate(MARK_BYTES);
      lock.read(former, 0);
      // Its first byte is never zero, since an earlier release may overwrite only that.
      long mark = new SecureRandom().nextLong() | Long.MIN_VALUE;
      lock.write(ByteBuffer.allocate(MARK_BYTES).putLong(0, mark), 0);
      lock.force(false);
      UUID boot = UUID.fromString(Files.readString(BOOT_ID).strip());
      Path folder = privateFolderIn(memory);
      deleteOrphans(folder);
      Path target = lockFile.toRealPath();
      Path link = folder.resolve("" + UUID.nameUUIDFromBytes(target.toString().getBytes(UTF_8)));
      if (!Files.isSymbolicLink(link)) {
        Files.createSymbolicLink(link, target);
      }
      return Optional.of(new Place(link, head(former.getLong(0), boot), head(mark, boot)));
    } catch (IOException | IllegalArgumentException | UnsupportedOperationException e) {
      warn(e);
      return Optional.empty();
    }
  }

  private static void warn(Exception cause) {
    LOG.warn(
        "Cannot keep a note in the machine's memory, so a restart will wait for both other replicas: {}",
        cause.toString());
  }

  private static byte[] head(long mark, UUID boot) {
    return ByteBuffer.allocate(HEAD_BYTES)
        .putLong(LAYOUT)
        .putLong(mark)
        .putLong(boot.getMostSignificantBits())
        .putLong(boot.getLeastSignificantBits())
        .array();
  }

  /** Another user may have made a folder or a link of that name. */
  private static Path privateFolderIn(Path memory) throws IOException {
    Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    if (!Files.getFileStore(memory).type().equals("tmpfs")) {
      throw new IOException(memory + " is not in memory");
    }
    Path folder = PrivateFiles.createFolders(memory.resolve("obligo-" + user));
    if (!Files.getAttribute(folder, "unix:uid", NOFOLLOW_LINKS).equals(user)
        || !Files.getPosixFilePermissions(folder, NOFOLLOW_LINKS)
            .equals(PosixFilePermissions.fromString("rwx------"))) {
      throw new IOException(folder + " is not this user's alone");
    }
    return folder;
  }

  /** Deletes the floors of data folders that are gone. Other processes may be doing the same. */
  private static void deleteOrphans(Path folder) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        String key = file.getFileName().toString().split("\\.", 2)[0];
        if (Files.notExists(folder.resolve(key))) {
          Files.deleteIfExists(file);
        }
      }
    }
  }

  private static Floor map(Place place, int participant) throws IOException {
    Path file = Path.of(place.link + "." + participant);
    byte[] content = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    if (content.length != FILE_BYTES
        || !Arrays.equals(content, 0, HEAD_BYTES, place.formerHead, 0, HEAD_BYTES)) {
      content = new byte[FILE_BYTES];
    }
    System.arraycopy(place.head, 0, content, 0, HEAD_BYTES);
    // A new file, so that no process which still has the old one mapped can write to it.
    Files.deleteIfExists(file);
    Files.write(Files.createFile(file), content);
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      return new Floor(
          channel
              .map(FileChannel.MapMode.READ_WRITE, HEAD_BYTES, FILE_BYTES - HEAD_BYTES)
              .asLongBuffer());
    }
  }
}
