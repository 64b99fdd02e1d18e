package obligo.storage.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import obligo.formats.PrivateFiles;
import obligo.state.Changes;
import obligo.state.Row;
import obligo.state.StateStore;
import obligo.state.Table;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** A state store on this disk alone, which begins empty and is deleted when it is closed. */
public final class ScratchStore implements AutoCloseable {
  private final StoreFolder folder;

  public ScratchStore(Path path) throws IOException {
    var _ = PrivateFiles.createFolders(path.resolveSibling("."));
    folder = new StoreFolder(path);
    folder.empty();
  }

  /** Takes a commit in the form of {@link Changes#toBytes}. */
  public synchronized void apply(byte[] changes) throws IOException {
    if (!folder.isOpen()) {
      throw new IOException("the state store in " + folder.path() + " is closed");
    }
    folder.apply(new CommitId(folder.last().number() + 1, 0), changes);
    var _ = folder.fillFilter();
  }

  /** For a monitor, once the one before has ended. */
  public StateStore open(Executor monitorThread) {
    return new StateStore() {
      @Override
      public byte @Nullable [] get(Table table, byte[] key) {
        try {
          return folder.get(table, key);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }

      @Override
      public List<Row> scan(Table table, byte[] from, byte[] end, int limit) {
        try {
          return folder.scan(table, from, end, limit);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }

      @Override
      public boolean mayHave(long digest) {
        return folder.mayHave(digest);
      }

      @Override
      public void commit(Changes changes, Runnable whenSaved) {
        try {
          apply(changes.toBytes());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        monitorThread.execute(whenSaved);
      }
    };
  }

  @Override
  public synchronized void close() throws IOException {
    folder.close();
    FileUtils.deleteFully(folder.path());
  }
}
