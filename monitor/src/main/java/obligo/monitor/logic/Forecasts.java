package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Remembers forecasts. One depends only on the claim and on what was sighted how long after the
 * instance began, so a few thousand serve millions of instances, at every turn of their lives.
 */
final class Forecasts {
  private static final int SLOTS = 1 << 15;
  private static final int MAX_WORDS = 16;

  private record Entry(Term claim, long[] situation, Forecast forecast) {}

  private final @Nullable Entry[] entries = new Entry[SLOTS];
  private final long[] situation = new long[MAX_WORDS];
  private int words;

  /** Null for the unusual: groups, gaps, many sightings, and windows that epoch 0 cuts short. */
  @Nullable Forecast of(Term.Claim claim, Operands operands, Knowledge knowledge, long anchor) {
    long firstRead = anchor + Reach.first(claim);
    if (firstRead < 0 || !describe(operands, knowledge, anchor, firstRead)) {
      return null;
    }
    // Mixed first, or a later deadline with an earlier sighting would come to the same sum.
    long hash = HashCommon.mix((long) claim.hashCode());
    for (int i = 0; i < words; i++) {
      hash = HashCommon.mix(hash + situation[i]);
    }
    int slot = (int) hash & (SLOTS - 1);
    Entry entry = entries[slot];
    if (entry == null
        || !Arrays.equals(entry.situation, 0, entry.situation.length, situation, 0, words)
        || !entry.claim.equals(claim)) {
      Forecast forecast = Forecast.ignoringMarks(claim, operands, knowledge, anchor);
      entry = new Entry(claim, Arrays.copyOf(situation, words), forecast);
      entries[slot] = entry;
    }
    return entry.forecast;
  }

  private boolean describe(Operands operands, Knowledge knowledge, long anchor, long firstRead) {
    words = 0;
    for (int probe : operands.probes) {
      Witness[] witnesses = knowledge.witnesses(probe);
      Witness witness = witnesses[0];
      Sightings sightings = witness.sightings();
      if (witnesses.length > 1 || witness.gaps().meets(firstRead, FOREVER)) {
        return false;
      }
      for (int i = 0; i < sightings.size(); i++) {
        if (sightings.probe(i) == probe) {
          if (words == MAX_WORDS) {
            return false;
          }
          situation[words++] = sightings.epoch(i) - anchor;
          situation[words++] = (long) probe << Integer.SIZE | sightings.amount(i);
        }
      }
    }
    return true;
  }
}
