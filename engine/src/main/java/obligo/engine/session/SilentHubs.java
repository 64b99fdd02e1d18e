package obligo.engine.session;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToLongFunction;
import obligo.model.Layout;

/**
 * The hubs that cannot serve as relays, so that their nodes are asked directly. Each change has all
 * that those nodes were asked cancelled and asked again. A starved hub speaks only between long
 * steps, and if it counted as back each time, a slow node would never get to answer.
 */
final class SilentHubs {
  /** A hub is probed after a second, and is silent once it has ignored that for so long. */
  private static final int SILENT_MS = 300;

  /** A silence is a relapse if it begins this soon after the last. */
  private static final int RELAPSE_MS = 30_000;

  /** After a relapse, a hub is back only once it has not been silent for so long. */
  private static final int STEADY_MS = 10_000;

  private final Layout layout;
  private final BitSet passedBy = new BitSet();
  private final BitSet relapsed = new BitSet();

  /** By partition, when its hub was last found silent. */
  private final long[] silentAtMs;

  SilentHubs(Layout layout) {
    this.layout = layout;
    silentAtMs = new long[layout.partitions()];
    Arrays.fill(silentAtMs, Long.MIN_VALUE / 2);
  }

  boolean contains(int hub) {
    return passedBy.get(hub);
  }

  /** Takes for how long each hub has ignored probes, and returns whether any has come or gone. */
  boolean review(IntToLongFunction silenceMs, long nowMs) {
    boolean hasChanged = false;
    for (int partition = 0; partition < silentAtMs.length; partition++) {
      int hub = layout.hub(partition);
      long soundMs = nowMs - silentAtMs[partition];
      boolean isSilent = silenceMs.applyAsLong(hub) >= SILENT_MS;
      if (isSilent) {
        relapsed.set(hub, passedBy.get(hub) ? relapsed.get(hub) : soundMs < RELAPSE_MS);
        silentAtMs[partition] = nowMs;
      }
      boolean isPassedBy = isSilent || (relapsed.get(hub) && soundMs < STEADY_MS);
      hasChanged |= isPassedBy != passedBy.get(hub);
      passedBy.set(hub, isPassedBy);
    }
    return hasChanged;
  }
}
