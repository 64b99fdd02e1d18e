package obligo.sources.batches;

import java.util.function.Consumer;

/** Reads back the {@link Batcher.Placed#entry entries} that a source has had saved. */
@FunctionalInterface
public interface SavedPosts {
  /** For a {@link Batcher} whose room has no limit. */
  SavedPosts NONE =
      (_, _, _) -> {
        throw new IllegalStateException("no posts were saved");
      };

  /** Gives at least those with events of these epochs, in the order in which they were made. */
  void read(long fromEpoch, long throughEpoch, Consumer<byte[]> entries);
}
