package obligo.state;

import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Room outside the heap for what one monitor can work out again from its journal. Nothing in it has
 * a copy or outlives the monitor. The monitor's thread makes all calls.
 */
@FunctionalInterface
public interface Scratch {
  /** It never has room. */
  Scratch NONE = _ -> null;

  /** Saves the words that the content gives, in order. Null if there is no room for them. */
  @Nullable Words save(Consumer<LongConsumer> content);

  /**
   * The same, but another thread may take the words while the monitor goes on. So the content must
   * read nothing that changes, and nothing of a scratch.
   */
  default Saving beginSaving(Consumer<LongConsumer> content) {
    Words words = save(content);
    return () -> words;
  }

  /** A save that has begun. */
  @FunctionalInterface
  interface Saving {
    /** Waits for what {@link #save} would have returned. It is an error to call this twice. */
    @Nullable Words finish();
  }

  /**
   * An array that was saved. If a word is damaged or has been released, to use it throws, so it is
   * never taken for zero.
   */
  interface Words {
    long get(long index);

    /** Brings a word near, so that many can be waited for at once. The result means nothing. */
    default long prefetch(long index) {
      return get(index);
    }

    void set(long index, long word);

    /** Gives its room back. */
    void release();
  }
}
