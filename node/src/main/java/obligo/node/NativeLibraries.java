package obligo.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.formats.PrivateFiles;
import org.slf4j.LoggerFactory;

/**
 * Netty and zstd unpack their native code into a folder in order to load it. A container with a
 * read-only root has no temporary folder, but every process can write its data folder.
 */
final class NativeLibraries {
  private NativeLibraries() {}

  /** To be called before either is used. */
  static void unpackIfNeededIn(Path dataFolder) {
    if (Files.isWritable(Path.of(System.getProperty("java.io.tmpdir")))) {
      return;
    }
    try {
      String folder = PrivateFiles.createFolders(dataFolder).toString();
      List.of("io.netty.native.workdir", "ZstdTempFolder")
          .forEach(property -> System.getProperties().putIfAbsent(property, folder));
    } catch (IOException e) {
      LoggerFactory.getLogger(NativeLibraries.class).debug("The start will report this", e);
    }
  }
}
