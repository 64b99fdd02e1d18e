package obligo.protocol;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Supplier;

/** The vocabularies that one monitor has. A peer may use any that it has ever been told of. */
public final class Vocabularies {
  private final Long2ObjectMap<Supplier<Vocabulary>> byId = new Long2ObjectOpenHashMap<>(1);
  private Vocabulary newest = Vocabulary.EMPTY;

  /** Only the newest is kept. An earlier one is asked for again if a peer still uses it. */
  public void add(Supplier<Vocabulary> vocabulary) {
    newest = vocabulary.get();
    byId.put(newest.id(), vocabulary);
  }

  long newestId() {
    return newest.id();
  }

  /** It is empty if this monitor lacks it. */
  Vocabulary get(long id) {
    return id == newest.id() ? newest : byId.getOrDefault(id, () -> Vocabulary.EMPTY).get();
  }
}
