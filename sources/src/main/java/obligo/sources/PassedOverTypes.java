package obligo.sources;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The last epoch in which a source has passed over a record of each undeclared type, by the hash of
 * its name. A rule that such a type triggers would lack instances up to there.
 */
final class PassedOverTypes {
  private static final int MOST = 64;

  /** Stands for all that had no room. */
  private static final int OTHERS = 1;

  private final SequencedMap<Integer, Long> lastEpochs = new LinkedHashMap<>();

  void note(int type, long epoch) {
    lastEpochs.putLast(type, Math.max(epoch, lastEpochs.getOrDefault(type, epoch)));
    while (lastEpochs.size() > MOST) {
      long forgotten = lastEpochs.pollFirstEntry().getValue();
      lastEpochs.putLast(OTHERS, Math.max(forgotten, lastEpochs.getOrDefault(OTHERS, forgotten)));
    }
  }

  Map<Integer, Long> lastEpochs() {
    return Map.copyOf(lastEpochs);
  }

  static long lastEpochOf(String type, Map<Integer, Long> lastEpochs) {
    return lastEpochs.getOrDefault(type.hashCode(), lastEpochs.getOrDefault(OTHERS, -1L));
  }
}
