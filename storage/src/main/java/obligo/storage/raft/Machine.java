package obligo.storage.raft;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import obligo.storage.disk.Pieces;
import obligo.storage.disk.Snapshot;

/** What a replica's committed commands build. Each start of the replica makes a new one. */
public interface Machine extends AutoCloseable {
  /** Makes a machine as it was at a snapshot. */
  @FunctionalInterface
  interface Factory {
    Machine restore(Snapshot snapshot, Commands log) throws IOException;

    /** Comes just before {@link obligo.storage.Leadership#gained}, and must not block either. */
    default void beginLeading(long term) {}
  }

  /** Reads back the commands in some entries that were applied and are not yet purged. */
  @FunctionalInterface
  interface Commands {
    List<Pieces.Command> read(Pieces.Span span) throws IOException;
  }

  /** A snapshot to save, after which the log up to an index may go. */
  record Cut(Snapshot snapshot, long purgeThrough) {}

  /** Applies a command that is not empty, and gives the replies for whoever submitted it. */
  List<byte[]> apply(Pieces.Command command) throws IOException;

  /** The cut that has become due since the last call, if any. Called from another thread. */
  Optional<Cut> dueCut();

  /** How many bytes of verdicts it has that no cut has sealed yet. Called from another thread. */
  default long unsealedBytes() {
    return 0;
  }

  /** False while it lacks something that the log cannot give it. It then follows, and no more. */
  default boolean isWhole() {
    return true;
  }

  @Override
  default void close() throws IOException {}
}
