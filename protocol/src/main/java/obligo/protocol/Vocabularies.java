package obligo.protocol;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Supplier;

/** The vocabularies that one monitor has. A peer may use any that it has ever been told of. */
public final class Vocabularies {
  private final Long2ObjectMap<Supplier<Vocabulary>> byId = new Long2ObjectOpenHashMap<>(1);
  private Vocabulary newest = Vocabulary.EMPTY;
  private Vocabulary previous = Vocabulary.EMPTY;

  /** Only the last two are kept. An earlier one is asked for again if a peer still uses it. */
  public void add(Supplier<Vocabulary> vocabulary) {
    Vocabulary next = vocabulary.get();
    previous = next.id() == newest.id() ? previous : newest;
    newest = next;
    byId.put(newest.id(), vocabulary);
  }

  long newestId() {
    return newest.id();
  }

  /** Whether {@link #get} would give it without compiling anything. */
  boolean isAtHand(long id) {
    return id == newest.id() || id == previous.id();
  }

  /** It is empty if this monitor lacks it. */
  Vocabulary get(long id) {
    if (id == newest.id()) {
      return newest;
    }
    return id == previous.id() ? previous : byId.getOrDefault(id, () -> Vocabulary.EMPTY).get();
  }
}
