package obligo.storage.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import obligo.formats.Folders;
import obligo.storage.JournalStore;
import obligo.storage.PinnedFile;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** A journal's state store, as a backup holds it. */
public final class StoreImage {
  static final String FOLDER = "state";

  private StoreImage() {}

  /** Links its files, if it has any, into the journal's folder under {@code pins}. */
  public static List<PinnedFile> pin(JournalStore store, Path pins, String journal)
      throws IOException {
    Path copy = Files.createDirectories(pins.resolve(journal)).resolve(FOLDER);
    List<PinnedFile> files = new ArrayList<>();
    for (Path file : store.pin(copy) ? Folders.walk(copy) : List.<Path>of()) {
      if (Files.isRegularFile(file)) {
        files.add(PinnedFile.of(pins, file, StoreImage::check));
      }
    }
    return files;
  }

  /** The others are small, and were written for this pin. */
  private static void check(Path file) throws IOException {
    if (file.toString().endsWith(".sst")) {
      try (var options = new Options();
          var table = new SstFileReader(options)) {
        table.open(file.toString());
        table.verifyChecksum();
      } catch (RocksDBException e) {
        throw new IOException(file + " is damaged: " + e.getMessage(), e);
      }
    }
  }
}
