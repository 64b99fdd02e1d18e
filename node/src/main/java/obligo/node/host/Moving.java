package obligo.node.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import obligo.formats.DurableFiles;
import obligo.model.BadInput;
import obligo.storage.Store;

/**
 * Keeps a process that is being moved out of its replica sets until its successor has come, even if
 * it restarts. See {@link Store#depart}.
 */
public final class Moving {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private final Store store;

  /** It names the generation, since the folder may be carried over to the successor. */
  private final Path mark;

  /** Comes before the store's replicas are opened. */
  Moving(Store store, Path folder, int generation) {
    this.store = store;
    mark = folder.resolve("stands-aside-" + generation);
    try {
      store.setAside(DurableFiles.exists(mark));
    } catch (IOException e) {
      throw new BadInput("cannot tell whether this process is being moved: " + e, e);
    }
  }

  /** Returns whether it now stands aside, and the other replicas need nothing from it. */
  public synchronized boolean begin() throws IOException, InterruptedException {
    boolean isAside = DurableFiles.exists(mark) || store.depart(PATIENCE);
    if (isAside) {
      try {
        DurableFiles.replace(mark, "");
      } catch (IOException e) {
        cancel();
        throw e;
      }
    }
    return isAside;
  }

  public synchronized void cancel() throws IOException {
    Files.deleteIfExists(mark);
    store.setAside(false);
  }
}
