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
   * An array that was saved. If a word is damaged or has been released, to use it throws, so it is
   * never taken for zero.
   */
  interface Words {
    long get(long index);

    void set(long index, long word);

    /** Gives its room back. */
    void release();
  }
}
