package obligo.protocol;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** The vocabularies that one monitor has. A peer may use any that it has ever been told of. */
public final class Vocabularies {
  private final Long2ObjectMap<Vocabulary> byId = new Long2ObjectOpenHashMap<>(1);
  private Vocabulary newest = Vocabulary.EMPTY;

  public void add(Vocabulary vocabulary) {
    byId.put(vocabulary.id(), vocabulary);
    newest = vocabulary;
  }

  long newestId() {
    return newest.id();
  }

  /** It is empty if this monitor lacks it. */
  Vocabulary get(long id) {
    return id == newest.id() ? newest : byId.getOrDefault(id, Vocabulary.EMPTY);
  }
}
