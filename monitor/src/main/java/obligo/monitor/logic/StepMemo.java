package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how nested claims progressed. A step depends only on the claim and on what was sighted
 * how long after the instance began, so a few thousand steps serve millions of instances.
 */
final class StepMemo {
  private static final int SLOTS = 1 << 14;
  private static final int MAX_WORDS = 16;

  /** What a claim became, and the epoch that it waits for, counted from the instance's own. */
  record Step(Term residual, long due) {}

  private record Entry(Term claim, long[] situation, Step step) {}

  private final @Nullable Entry[] entries = new Entry[SLOTS];
  private final long[] situation = new long[MAX_WORDS];
  private int words;
  private int slot;
  private @Nullable Term missed;

  @Nullable Step recall(Term.Claim claim, Operands operands, Knowledge knowledge, long anchor) {
    missed = null;
    long firstRead = anchor + Reach.of(claim).first();
    // Near epoch 0 windows are cut short, so such a step is like no other.
    if (firstRead < 0 || !describe(operands, knowledge, anchor, firstRead)) {
      return null;
    }
    long hash = claim.hashCode();
    for (int i = 0; i < words; i++) {
      hash = HashCommon.mix(hash + situation[i]);
    }
    slot = (int) hash & (SLOTS - 1);
    Entry entry = entries[slot];
    if (entry != null
        && Arrays.equals(entry.situation, 0, entry.situation.length, situation, 0, words)
        && entry.claim.equals(claim)) {
      return entry.step;
    }
    missed = claim;
    return null;
  }

  /** Keeps the step that the last {@link #recall} did not find. */
  void remember(Step step) {
    if (missed != null) {
      entries[slot] = new Entry(missed, Arrays.copyOf(situation, words), step);
    }
  }

  /** False for the unusual: groups, gaps, and many sightings. */
  private boolean describe(Operands operands, Knowledge knowledge, long anchor, long firstRead) {
    words = 0;
    for (int probe : operands.probes) {
      Witness[] witnesses = knowledge.witnesses(probe);
      Witness witness = witnesses[0];
      Sightings sightings = witness.sightings();
      if (witnesses.length > 1
          || witness.gaps().meets(firstRead, FOREVER)
          || words + 2 * sightings.size() + 2 > MAX_WORDS) {
        return false;
      }
      int header = words;
      words += 2;
      for (int i = 0; i < sightings.size(); i++) {
        if (sightings.probe(i) == probe) {
          situation[words++] = sightings.epoch(i) - anchor;
          situation[words++] = sightings.amount(i);
        }
      }
      situation[header] = words;
      situation[header + 1] = plus(witness.through(), -anchor);
    }
    return true;
  }
}
