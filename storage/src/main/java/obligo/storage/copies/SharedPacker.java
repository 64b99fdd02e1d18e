package obligo.storage.copies;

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
    private final PackingBudget budget = new PackingBudget(nanoTime, followersSlowdown);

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
  private final IntSupplier followersSlowdown;
  private final Stream shared;
  private final NavigableMap<Long, Kept> kept = new TreeMap<>();
  private long keptBytes;
  private long nextIndex = NONE;
  private long lastBeginning = NONE;

  /** The last two are for each stream's {@link PackingBudget}. */
  public SharedPacker(
      @Nullable EventLayout layout, LongSupplier nanoTime, IntSupplier followersSlowdown) {
    this.layout = layout;
    this.nanoTime = nanoTime;
    this.followersSlowdown = followersSlowdown;
    this.shared = new Stream();
  }

  /** What one follower is sent. It is for one thread. */
  public final class Feed {
    private final Stream own = new Stream();
    private long expected = NONE;
    private boolean isSharing;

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

  public Feed newFeed() {
    return new Feed();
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
