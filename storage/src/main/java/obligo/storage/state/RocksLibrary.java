package obligo.storage.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.util.FileUtils;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** By itself, RocksDB would leave a copy of its native code behind whenever a process is killed. */
final class RocksLibrary {
  private static boolean isLoaded;

  private RocksLibrary() {}

  /** A container with a read-only root has no temporary folder, so that other one is then used. */
  static synchronized void load(Path writable) throws IOException {
    if (!isLoaded) {
      Path usual = Path.of(System.getProperty("java.io.tmpdir"));
      Path folder =
          Files.createTempDirectory(Files.isWritable(usual) ? usual : writable, "rocksdb");
      try {
        NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
        RocksDB.loadLibrary();
        isLoaded = true;
      } finally {
        FileUtils.deleteFully(folder);
      }
    }
  }
}
