package obligo.model;

import java.lang.ref.SoftReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Like {@link Deferred}, but the collector may take the value back once nothing else refers to it:
 * when it has not been asked for in a while, and at the latest before the heap runs out. It is then
 * made again if it is needed. Whoever holds the value goes on getting that same object.
 */
public final class Reclaimable<T> {
  private final Supplier<T> make;
  private volatile @Nullable SoftReference<T> made;

  public Reclaimable(Supplier<T> make) {
    this.make = make;
  }

  public T get() {
    T known = peek();
    return known != null ? known : makeIfAbsent();
  }

  /** The value, unless it would have to be made. */
  public @Nullable T peek() {
    SoftReference<T> reference = made;
    return reference == null ? null : reference.get();
  }

  private synchronized T makeIfAbsent() {
    T known = peek();
    if (known == null) {
      known = make.get();
      made = new SoftReference<>(known);
    }
    return known;
  }
}
