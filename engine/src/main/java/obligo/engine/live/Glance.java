package obligo.engine.live;

import java.util.Objects;
import obligo.model.Epochs;

/** What an instance's outlook says of it, given how far its batches have been answered. */
enum Glance {
  /** It has the outlook's verdict. */
  PROVED,
  /** Nothing is proved, and its alarms have been set. */
  ASLEEP,
  /** Some nodes are past its due epoch and others are not, so the evaluator must look. */
  UNSURE;

  static Glance at(Slab slab, int instance, Outlook outlook) {
    if (outlook.isProved) {
      return PROVED;
    }
    int firstLink = slab.firstLink(instance);
    long[] needs = outlook.needs;
    if (needs != null) {
      int slot = latestUnmet(slab, firstLink, needs);
      if (slot == Slab.NONE) {
        return PROVED;
      } else if (outlook.hasOneProof) {
        // All needs must be met, so one alarm will do.
        batchOf(slab, firstLink + slot)
            .setAlarm(slab.epoch + needs[slot], instance, slab.newStamp(instance));
        return ASLEEP;
      }
    }
    long due = Epochs.plus(slab.epoch, outlook.due);
    for (int slot = 0; slot < slab.shape[instance].lookups.length; slot++) {
      if (batchOf(slab, firstLink + slot).through() >= due) {
        return UNSURE;
      }
    }
    awaitAnySlot(slab, instance, due);
    return ASLEEP;
  }

  private static int latestUnmet(Slab slab, int firstLink, long[] needs) {
    int latest = Slab.NONE;
    long its = Outlook.NOTHING;
    for (int slot = 0, link = firstLink; slot < needs.length; slot++, link++) {
      if (needs[slot] > its
          && batchOf(slab, link).answeredThrough(slab.obligationOf(link))
              < slab.epoch + needs[slot]) {
        latest = slot;
        its = needs[slot];
      }
    }
    return latest;
  }

  /**
   * While some nodes are past the due epoch and others are late, each answer wakes the instance.
   */
  static void awaitAnySlot(Slab slab, int instance, long due) {
    int stamp = slab.newStamp(instance);
    int link = slab.firstLink(instance);
    for (LiveLookup lookup : slab.shape[instance].lookups) {
      SlabBatch batch = slab.batchOf(link);
      long last = slab.lastRead(lookup);
      if (batch != null && batch.answeredThrough(slab.obligationOf(link)) < last) {
        batch.setAlarm(Math.min(due, last), instance, stamp);
      }
      link++;
    }
  }

  /** An instance has an outlook only if it has asked all its lookups. */
  private static SlabBatch batchOf(Slab slab, int link) {
    return Objects.requireNonNull(slab.batchOf(link));
  }
}
