package obligo.model;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value that takes long to make, and is the same whoever makes it. A spare thread can thus make
 * it ahead of need, and one that needs it sooner just waits, or makes it itself.
 */
public final class Deferred<T> {
  private final Supplier<T> make;
  private volatile @Nullable T value;

  public Deferred(Supplier<T> make) {
    this.make = make;
  }

  public static <T> Deferred<T> of(T value) {
    var made = new Deferred<>(() -> value);
    made.value = value;
    return made;
  }

  public T get() {
    T known = value;
    return known != null ? known : makeOnce();
  }

  /** Whether {@link #get} returns at once. */
  public boolean isReady() {
    return value != null;
  }

  private synchronized T makeOnce() {
    T known = value;
    if (known == null) {
      known = make.get();
      value = known;
    }
    return known;
  }
}
