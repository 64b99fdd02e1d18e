package obligo.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.OptionalInt;
import obligo.formats.PrivateFiles;
import obligo.model.BadInput;
import obligo.storage.NativeLibraries;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * A map that may be larger than the heap, for one thread. It begins empty, whatever its folder
 * holds, and uses that folder from its first entry until it is closed.
 */
public final class ScratchMap implements AutoCloseable {
  private final Path folder;
  private @Nullable RocksDB db;

  public ScratchMap(Path folder) {
    this.folder = folder;
  }

  public boolean isEmpty() {
    return db == null;
  }

  public OptionalInt get(String key) {
    try {
      byte[] value = db == null ? null : db.get(key.getBytes(UTF_8));
      return value == null ? OptionalInt.empty() : OptionalInt.of(ByteBuffer.wrap(value).getInt());
    } catch (RocksDBException e) {
      throw unusable(e);
    }
  }

  /** Returns false, and changes nothing, if it has the key. */
  public boolean add(String key, int value) {
    if (get(key).isPresent()) {
      return false;
    }
    put(key, value);
    return true;
  }

  public void put(String key, int value) {
    try {
      db = db == null ? create() : db;
      try (var unlogged = new WriteOptions().setDisableWAL(true)) {
        db.put(
            unlogged,
            key.getBytes(UTF_8),
            ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
      }
    } catch (IOException | RocksDBException e) {
      throw unusable(e);
    }
  }

  private RocksDB create() throws IOException, RocksDBException {
    RocksLibrary.load(PrivateFiles.createFolders(folder));
    destroy();
    return RocksDB.open(NativeLibraries.nameOf(folder));
  }

  private void destroy() throws RocksDBException {
    try (var options = new Options()) {
      RocksDB.destroyDB(NativeLibraries.nameOf(folder), options);
    }
  }

  private BadInput unusable(Exception cause) {
    return new BadInput("cannot use the folder " + folder, cause);
  }

  @Override
  public void close() {
    if (db != null) {
      db.close();
      db = null;
      try {
        destroy();
      } catch (RocksDBException e) {
        throw unusable(e);
      }
    }
  }
}
