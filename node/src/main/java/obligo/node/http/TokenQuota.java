package obligo.node.http;

import java.util.HashMap;
import java.util.Map;

/**
 * A fixed amount of something, which tokens share. No token may hold more than it leaves free. So
 * one token takes half at most, and whatever some tokens do, another can still get a part.
 */
final class TokenQuota {
  private final long capacity;
  private final Map<String, Long> held = new HashMap<>();
  private long free;

  TokenQuota(long capacity) {
    this.capacity = capacity;
    this.free = capacity;
  }

  long capacity() {
    return capacity;
  }

  synchronized boolean tryAcquire(String token, long amount) {
    if (amount > available(token)) {
      return false;
    }
    add(token, amount);
    return true;
  }

  /** Acquires as much of an amount as the token may, and returns how much that is. */
  synchronized long acquireUpTo(String token, long amount) {
    long granted = Math.min(amount, available(token));
    add(token, granted);
    return granted;
  }

  private long available(String token) {
    return Math.max(0, free - held.getOrDefault(token, 0L)) / 2;
  }

  synchronized void release(String token, long amount) {
    add(token, -amount);
  }

  private void add(String token, long amount) {
    free -= amount;
    if (held.merge(token, amount, Long::sum) == 0) {
      held.remove(token);
    }
  }
}
