package obligo.engine.heap;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Divides a hub's {@link HeapShare#INSTANCES} among its routers and its global rules. Mostly only
 * one of them needs much, so each may have what the others leave. Any thread may call it.
 */
public final class HubRooms {
  /** A router always has one part in so many of its room, so that no other can stop it. */
  private static final int LEAST_PART = 8;

  /** The room of one router, for its batches and for the fed keys that it lends that to. */
  public final class OfARouter {
    private final int equals;
    private long takenBytes;

    private OfARouter(int equals) {
      this.equals = equals;
    }

    public long bytes() {
      synchronized (HubRooms.this) {
        long all = share.getAsLong();
        // Global rules must give back what they have borrowed beyond half.
        long borrowed = Math.clamp(ofGlobalRules - ownOfGlobalRules(all), 0, all / 2);
        long free = all - borrowed - (takenByRouters() - takenBytes);
        return Math.clamp(free, all / equals / LEAST_PART, all / equals);
      }
    }

    public void noteTaken(long bytes) {
      synchronized (HubRooms.this) {
        takenBytes = bytes;
      }
    }
  }

  private final LongSupplier share;
  private final List<OfARouter> routers = new ArrayList<>();
  private long ofGlobalRules;

  public HubRooms(LongSupplier share) {
    this.share = share;
  }

  /** For one of so many routers that divide the keys between them. */
  public synchronized OfARouter addRouter(int equals) {
    var room = new OfARouter(equals);
    routers.add(room);
    return room;
  }

  /** For the facts of all global rules. They have some, however much the routers take. */
  public synchronized long ofGlobalRules() {
    long all = share.getAsLong();
    return Math.min(all, ownOfGlobalRules(all) + Math.max(0, all - takenByRouters()));
  }

  public synchronized void noteTakenByGlobalRules(long bytes) {
    ofGlobalRules = bytes;
  }

  /** For the records that wait for a slow log, without their copies. */
  public long ofProposals() {
    return HeapShare.PROPOSALS.beside(HeapShare.INSTANCES, share.getAsLong())
        / HeapShare.COPIES_OF_A_PROPOSAL;
  }

  private static long ownOfGlobalRules(long all) {
    return HeapShare.GLOBAL_RULES.beside(HeapShare.INSTANCES, all);
  }

  private long takenByRouters() {
    long sum = 0;
    for (OfARouter each : routers) {
      sum += each.takenBytes;
    }
    return sum;
  }
}
