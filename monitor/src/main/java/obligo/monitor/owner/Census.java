package obligo.monitor.owner;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * How much of what an owner has in memory is for {@link LastingGroups}, by a sample.
 *
 * @param partOfBytes from 0 to 1
 * @param partOfAsks the same for what other nodes have been asked
 */
record Census(double partOfBytes, double partOfAsks) {
  private static final int SAMPLE = 2_048;

  static Census of(List<EventOwner.LoadedEpoch> epochs, InstanceEvaluator evaluator, int node) {
    long stride = epochs.stream().mapToLong(EventOwner.LoadedEpoch::size).sum() / SAMPLE;
    double bytes = 0;
    double lastingBytes = 0;
    double asks = 0;
    double lastingAsks = 0;
    long taken = 0;
    long next = 0;
    for (EventOwner.LoadedEpoch epoch : epochs) {
      List<TriggerInstances> groups = next < epoch.size() ? epoch.all() : List.of();
      // The steps are uneven, since a ledger's events may come in a pattern.
      for (;
          next < groups.size();
          next += 1 + Math.floorMod(HashCommon.mix(++taken), 2 * stride + 1)) {
        TriggerInstances group = groups.get((int) next);
        int lasts = group.isLasting() ? 1 : 0;
        long ownBytes = evaluator.shareOf(group);
        double ownAsks = asksOf(group, node);
        bytes += ownBytes;
        lastingBytes += lasts * (double) ownBytes;
        asks += ownAsks;
        lastingAsks += lasts * ownAsks;
      }
      next -= epoch.size();
    }
    return new Census(lastingBytes / Math.max(1, bytes), lastingAsks / Math.max(1, asks));
  }

  private static double asksOf(TriggerInstances group, int node) {
    double asks = 0;
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      OwnedObligation asked = each.obligation;
      boolean isLocal = asked.nodes().size() == 1 && asked.nodes().contains(node);
      asks += each.isReleased || asked.isParked || isLocal ? 0 : 1.0 / asked.holders;
    }
    return asks;
  }
}
