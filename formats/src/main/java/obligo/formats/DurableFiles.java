package obligo.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * Replaces files so that a reader, or a restart after a power loss, finds the old or the new. Only
 * its owner can read the new one, unless it is {@linkplain #edit edited}.
 */
public final class DurableFiles {
  private DurableFiles() {}

  /** Unlike {@link Files#exists}, it does not take a failure of the disk for an absence. */
  public static boolean exists(Path file) throws IOException {
    try {
      var unused = Files.readAttributes(file, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException e) {
      // Only this failure says that the file is absent.
      return false;
    }
  }

  /** For a file with one writer at a time. */
  public static void replace(Path file, byte[] content) throws IOException {
    replace(file, ByteRope.of(content));
  }

  public static void replace(Path file, ByteRope content) throws IOException {
    replace(file, file.resolveSibling(file.getFileName() + ".next"), content);
  }

  public static void replace(Path file, String text) throws IOException {
    replace(file, text.getBytes(UTF_8));
  }

  private static void replace(Path file, Path draft, ByteRope content) throws IOException {
    PrivateFiles.open(draft).close();
    try (var out = new BufferedOutputStream(Files.newOutputStream(draft))) {
      content.writeTo(out);
    }
    sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(folderOf(file));
  }

  /** Trusts no draft that others may have left. Makes the file's folder if there is none. */
  public static void replaceSecret(Path file, String text) throws IOException {
    // A temporary file is born with mode 0600.
    Path draft = Files.createTempFile(PrivateFiles.createFolders(folderOf(file)), ".", ".next");
    replace(file, draft, ByteRope.of(text.getBytes(UTF_8)));
  }

  /** Replaces a user's own file, which keeps its mode and any symbolic links to it. */
  public static void edit(Path file, String text) throws IOException {
    Path real = file.toRealPath();
    if (!Files.isWritable(real)) {
      throw new AccessDeniedException(file.toString());
    }
    Path draft = Files.createTempFile(folderOf(real), ".", ".next");
    try {
      Files.copy(
          real, draft, StandardCopyOption.REPLACE_EXISTING, StandardCopyOption.COPY_ATTRIBUTES);
      sync(Files.writeString(draft, text));
      Files.move(draft, real, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** Forces a file's content, or the names in a folder, to the disk. */
  public static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder)) {
      channel.force(true);
    }
  }

  private static Path folderOf(Path file) {
    return file.toAbsolutePath().resolveSibling("");
  }
}
