package obligo.storage.copies;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Packs the entries of one term's leader once for both followers. A follower that is out of step
 * gets a stream of its own. When it comes near, the shared stream begins afresh so that it can
 * join.
 */
public final class SharedPacker {
  private static final int MOST_KEPT_BYTES = 1 << 20;
  private static final int KEPT_OVERHEAD_BYTES = 96;
  private static final long NONE = -1;

  /** An entry that one follower has been sent, and the other not yet. */
  @SuppressWarnings("ArrayRecordComponent") // These are never compared.
  private record Kept(byte[] packed, Feed sentTo) {}

  /** A packer that sends entries as they are while it has no time. */
  private final class Stream {
    private final Packer packer = new Packer(layout);
    private final PackingBudget budget;

    Stream(IntSupplier slowdown) {
      budget = new PackingBudget(nanoTime, slowdown);
    }

    void beginAfresh() {
      packer.beginAfresh();
    }

    byte[] pack(byte[] entry) {
      if (!budget.tryBegin()) {
        return packer.plain(entry);
      }
      byte[] packed = packer.pack(entry);
      budget.end();
      return packed;
    }
  }

  private final @Nullable EventLayout layout;
  private final LongSupplier nanoTime;
  private final List<IntSupplier> slowdowns = new ArrayList<>();
  private final Stream shared;
  private final NavigableMap<Long, Kept> kept = new TreeMap<>();
  private long keptBytes;
  private long nextIndex = NONE;
  private long lastBeginning = NONE;

  /** The clock is for each stream's {@link PackingBudget}. */
  public SharedPacker(@Nullable EventLayout layout, LongSupplier nanoTime) {
    this.layout = layout;
    this.nanoTime = nanoTime;
    this.shared = new Stream(this::leastSlowdown);
  }

  /** What one follower is sent. It is for one thread. */
  public final class Feed {
    private final Stream own;
    private long expected = NONE;
    private boolean isSharing;

    private Feed(IntSupplier slowdown) {
      own = new Stream(slowdown);
    }

    /** The follower may have missed something. */
    public void beginAfresh() {
      expected = NONE;
    }

    /** An index must always stand for the same entry. */
    public byte[] pack(long index, Supplier<byte[]> entry) {
      boolean follows = index == expected;
      byte[] packed = share(this, index, follows && isSharing, entry);
      if (packed != null || !follows || isSharing) {
        own.beginAfresh();
      }
      isSharing = packed != null;
      expected = index + 1;
      return packed != null ? packed : own.pack(entry.get());
    }
  }

  /** Takes how many times slower than the leader its follower is, which is at least 1. */
  public synchronized Feed newFeed(IntSupplier slowdown) {
    slowdowns.add(slowdown);
    return new Feed(slowdown);
  }

  /**
   * A commit waits only for the quicker follower, which must not get more bytes for the other's
   * sake. If the other cannot keep up, it falls out of step, and its own stream spares it.
   */
  private synchronized int leastSlowdown() {
    return slowdowns.stream().mapToInt(IntSupplier::getAsInt).min().orElseThrow();
  }

  /** Null if the shared stream has nothing that this follower could read. */
  private synchronized byte @Nullable [] share(
      Feed feed, long index, boolean isInStep, Supplier<byte[]> entry) {
    if (index >= nextIndex) {
      if (!isInStep) {
        shared.beginAfresh();
      }
      return packNext(feed, index, entry.get());
    }
    Kept found = kept.get(index);
    if (found == null) {
      return null;
    } else if (!isInStep && !Packer.standsAlone(found.packed)) {
      if (lastBeginning < index) {
        shared.beginAfresh();
      }
      return null;
    }
    while (!found.sentTo.equals(feed) && kept.containsKey(index)) {
      dropOldest();
    }
    return found.packed;
  }

  private byte[] packNext(Feed feed, long index, byte[] entry) {
    byte[] packed = shared.pack(entry);
    nextIndex = index + 1;
    lastBeginning = Packer.standsAlone(packed) ? index : lastBeginning;
    kept.put(index, new Kept(packed, feed));
    keptBytes += packed.length + KEPT_OVERHEAD_BYTES;
    while (keptBytes > MOST_KEPT_BYTES) {
      dropOldest();
    }
    return packed;
  }

  private void dropOldest() {
    keptBytes -= kept.pollFirstEntry().getValue().packed.length + KEPT_OVERHEAD_BYTES;
  }
}
