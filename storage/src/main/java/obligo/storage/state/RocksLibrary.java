package obligo.storage.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import obligo.storage.NativeLibraries;
import org.apache.ratis.util.FileUtils;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** By itself, RocksDB would leave a copy of its native code behind whenever a process is killed. */
final class RocksLibrary {
  private static boolean isLoaded;

  private RocksLibrary() {}

  static synchronized void load(Path writable) throws IOException {
    if (!isLoaded) {
      Path folder =
          Files.createTempDirectory(NativeLibraries.temporaryFolderOr(writable), "rocksdb");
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
