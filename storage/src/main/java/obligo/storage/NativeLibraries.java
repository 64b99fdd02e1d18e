package obligo.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.formats.PrivateFiles;
import obligo.model.BadInput;

/**
 * Libraries unpack their native code into a folder in order to load it. The temporary folder may be
 * read-only, as in a container, or mounted noexec, but every process can write its data folder.
 */
public final class NativeLibraries {
  private NativeLibraries() {}

  /** To be called before Netty, zstd or Snappy is used. */
  public static void unpackIfNeededIn(Path dataFolder) {
    try {
      String folder = temporaryFolderOr(dataFolder).toString();
      List.of("io.netty.native.workdir", "ZstdTempFolder", "org.xerial.snappy.tempdir")
          .forEach(property -> System.getProperties().putIfAbsent(property, folder));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The first of the two from which code can be loaded. */
  public static Path temporaryFolderOr(Path own) throws IOException {
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    if (Files.isWritable(temporary) && runsCode(temporary)) {
      return temporary;
    } else if (runsCode(PrivateFiles.createFolders(own))) {
      return own;
    }
    throw new BadInput(
        "no code can be loaded from %s or %s; set TMPDIR to a folder that is not mounted noexec"
            .formatted(temporary, own));
  }

  /**
   * A path as text for RocksDB. It would take a character beyond U+FFFF for two others, and so look
   * in another folder.
   */
  public static String nameOf(Path path) {
    String name = path.toString();
    if (name.codePoints().anyMatch(Character::isSupplementaryCodePoint)) {
      throw new BadInput(
          ("cannot keep data in %s: its path has a character beyond U+FFFF, such as an emoji."
                  + " Use a folder without one")
              .formatted(path));
    }
    return name;
  }

  private static boolean runsCode(Path folder) throws IOException {
    Path probe = Files.createTempFile(folder, "obligo", ".so");
    try {
      return probe.toFile().setExecutable(true) && Files.isExecutable(probe);
    } finally {
      Files.delete(probe);
    }
  }
}
