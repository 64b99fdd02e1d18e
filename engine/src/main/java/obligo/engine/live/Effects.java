package obligo.engine.live;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * What the slabs of one {@link Shard} do to the rest of their owner. It happens at once, unless a
 * worker has the shard. It is then held until the worker is done.
 */
final class Effects {
  private final LiveContext context;
  private final CatchUp catchUp;
  private final List<Runnable> calls = new ArrayList<>(0);

  /** For each instance that is met, its slab and its number there. */
  private final List<Slab> slabs = new ArrayList<>(0);

  private final IntArrayList met = new IntArrayList();
  private boolean areHeld;

  Effects(LiveContext context, CatchUp catchUp) {
    this.context = context;
    this.catchUp = catchUp;
  }

  /** It is an error while the pending set has doubts. */
  void hold() {
    areHeld = true;
  }

  boolean areHeld() {
    return areHeld;
  }

  /** A worker may not ask, so {@link #release} asks again. */
  boolean hasDoubts() {
    return !areHeld && context.pending().doubts().hasAny();
  }

  void run(Runnable call) {
    if (areHeld) {
      calls.add(call);
    } else {
      call.run();
    }
  }

  /** Gives an open instance and its twins the verdict met. */
  void meet(Slab slab, int instance) {
    if (areHeld) {
      slab.close(instance);
      slabs.add(slab);
      met.add(instance);
    } else {
      slab.meet(instance, context.pending());
    }
  }

  void release() {
    areHeld = false;
    // A late event may have been saved meanwhile, and only a job can judge with that.
    boolean hasDoubts = hasDoubts();
    for (int i = 0; i < met.size(); i++) {
      Slab slab = slabs.get(i);
      if (hasDoubts) {
        slab.forEachTwin(met.getInt(i), catchUp::take);
      } else {
        slab.logMet(met.getInt(i), context.pending());
      }
      slab.dropTriggers(met.getInt(i));
    }
    slabs.clear();
    met.clear();
    calls.forEach(Runnable::run);
    calls.clear();
  }
}
