package obligo.node.http;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A fixed amount of memory, which the requests of all tokens share. No token may hold more than it
 * leaves free, so one takes half at most. A token that wants no more than an equal share gets it
 * even if many greedy ones came first: requests of the token that holds the most are then evicted.
 */
final class TokenQuota {
  /** Evicted requests keep their memory until they notice, and may hold this part of it. */
  private static final int EVICTED_SHARE = 4;

  /** What one token holds. */
  private static final class Holder {
    /** The oldest comes first. */
    final List<Reservation> reservations = new ArrayList<>();

    long amount;
  }

  /** What one request holds. */
  final class Reservation implements AutoCloseable {
    private final String token;
    private final Runnable evict;
    private long amount;
    private boolean isEvicted;

    private Reservation(String token, Runnable evict) {
      this.token = token;
      this.evict = evict;
    }

    boolean tryAcquire(long more) {
      synchronized (TokenQuota.this) {
        return !isEvicted && makeRoom(token, more) && acquireUpTo(more) == more;
      }
    }

    /** Acquires as much of an amount as its token may, and returns how much that is. */
    long acquireUpTo(long more) {
      synchronized (TokenQuota.this) {
        long granted = isEvicted ? 0 : Math.min(more, available(token));
        if (granted > 0) {
          Holder holder = holders.computeIfAbsent(token, _ -> new Holder());
          if (amount == 0) {
            holder.reservations.add(this);
          }
          amount += granted;
          holder.amount += granted;
          free -= granted;
        }
        return granted;
      }
    }

    @Override
    public void close() {
      synchronized (TokenQuota.this) {
        if (isEvicted) {
          evicted -= amount;
        } else {
          release(this);
        }
        amount = 0;
      }
    }
  }

  private final long capacity;
  private final Map<String, Holder> holders = new HashMap<>();
  private long free;
  private long evicted;

  TokenQuota(long capacity) {
    this.capacity = capacity;
    this.free = capacity;
  }

  long capacity() {
    return capacity;
  }

  /** Opens an empty reservation. {@code evict} must end its request soon, and must not block. */
  Reservation open(String token, Runnable evict) {
    return new Reservation(token, evict);
  }

  private long heldBy(String token) {
    Holder holder = holders.get(token);
    return holder == null ? 0 : holder.amount;
  }

  private long available(String token) {
    return Math.max(0, free - heldBy(token)) / 2;
  }

  /** Returns whether the token may now acquire this much. */
  private boolean makeRoom(String token, long more) {
    // The share leaves as much again free, so only tokens that hold more than it are evicted.
    int others = holders.size() - (holders.containsKey(token) ? 1 : 0);
    boolean isWithinShare = heldBy(token) + more <= capacity / (others + 2);
    while (more > available(token) && isWithinShare && evicted < capacity / EVICTED_SHARE) {
      Holder largest =
          Collections.max(holders.values(), Comparator.comparingLong(holder -> holder.amount));
      Reservation oldest = largest.reservations.getFirst();
      release(oldest);
      oldest.isEvicted = true;
      evicted += oldest.amount;
      oldest.evict.run();
    }
    return more <= available(token);
  }

  private void release(Reservation reservation) {
    Holder holder = holders.get(reservation.token);
    if (holder != null && holder.reservations.remove(reservation)) {
      holder.amount -= reservation.amount;
      free += reservation.amount;
      if (holder.reservations.isEmpty()) {
        holders.remove(reservation.token);
      }
    }
  }
}
