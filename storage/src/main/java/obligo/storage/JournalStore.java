package obligo.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import obligo.state.StateStore;

/** The state store whose commits a journal carries, at one replica. */
public interface JournalStore {
  /**
   * The store for a new monitor of the leader, with every commit of its predecessors. The one that
   * was opened before is closed. It waits for a store that is catching up. For one that is faulty
   * or stuck, it throws {@link obligo.model.BadInput} with the reason.
   */
  StateStore open(Executor monitorThread);

  /** Why this replica's copy cannot be used, if that is so. */
  Optional<String> whyLacking();

  /**
   * Makes a new folder on the same disk, with links to the files of a copy that has every commit
   * applied so far. It may stand as {@code state} beside any copy of the log that has its last
   * commit, and that has not been trimmed since. False, with no folder, if there is no store.
   */
  boolean pin(Path copy) throws IOException;

  /** The operator's word that a store which this leader lacks is gone. It begins an empty one. */
  void acceptLoss();
}
