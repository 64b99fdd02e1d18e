package obligo.storage.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import obligo.formats.DurableFiles;
import obligo.formats.Folders;
import obligo.storage.JournalStore;
import obligo.storage.PinnedFile;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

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

  /** Opens and reads the store of a journal's image, if it has one, and changes nothing. */
  public static void verify(Path image) throws IOException {
    Path store = image.resolve(FOLDER);
    if (!DurableFiles.exists(store)) {
      return;
    }
    long files = Folders.walk(store).stream().filter(StoreImage::isTable).count();
    try (var tables = new RocksTables(store, RocksDB::openReadOnly)) {
      tables.verify();
      // RocksDB takes damage at the end of that list for a crash, and opens an earlier state.
      if (tables.files() != files) {
        throw new IOException(store + " is damaged: its MANIFEST does not list all its tables");
      }
    } catch (RocksDBException e) {
      throw new IOException(store + " is damaged: " + e.getMessage(), e);
    }
  }

  private static boolean isTable(Path file) {
    return file.toString().endsWith(".sst");
  }

  /** The others can only be checked together, by {@link #verify}. */
  private static void check(Path file) throws IOException {
    if (isTable(file)) {
      try {
        RocksTables.verifyFile(file);
      } catch (RocksDBException e) {
        throw new IOException(file + " is damaged: " + e.getMessage(), e);
      }
    }
  }
}
