package obligo.engine.live;

import java.util.Objects;
import obligo.engine.shapes.Outlook;
import obligo.model.Epochs;
import obligo.model.LowestBit;
import obligo.protocol.Coverage;

/** What an instance's outlook says of it, given how far its batches have been answered. */
enum Glance {
  /** It has the outlook's verdict. */
  PROVED,
  /** Nothing is proved, and its alarms have been set. */
  ASLEEP,
  /** Some nodes are past its due epoch and others are not, so the evaluator must look. */
  UNSURE;

  private static final long NONE = Long.MIN_VALUE;

  static Glance at(Slab slab, int instance, long outlook) {
    if (Outlook.isProved(outlook)) {
      return PROVED;
    }
    int firstLink = slab.firstLink(instance);
    long epoch = slab.epochOf(instance);
    long due = Epochs.plus(epoch, Outlook.due(outlook));
    if (Outlook.hasNeeds(outlook)) {
      int latest = Slab.NONE;
      long its = Long.MIN_VALUE;
      for (int needs = Outlook.needs(outlook); needs != 0; needs &= needs - 1) {
        int link = firstLink + LowestBit.of(needs);
        long needed = Math.min(due, slab.lastRead(link));
        if (needed > its && batchOf(slab, link).answeredThrough(slab.obligationOf(link)) < needed) {
          latest = link;
          its = needed;
        }
      }
      if (latest == Slab.NONE) {
        return PROVED;
      }
      // All needs must be met, so one alarm will do.
      long awaited = awaitedOf(slab, latest, outlook, its);
      if (awaited != NONE) {
        batchOf(slab, latest).setAlarm(awaited, latest, slab.newStamp(instance));
        return ASLEEP;
      }
    }
    for (int link = firstLink; link < slab.endOfLinks(instance); link++) {
      if (Math.min(heardOf(slab, link), slab.lastRead(link)) >= due) {
        return UNSURE;
      }
    }
    awaitAnySlot(slab, instance, due);
    return ASLEEP;
  }

  /** The epoch that some node of a needed link must reach before anything is proved, if any. */
  private static long awaitedOf(Slab slab, int link, long outlook, long needed) {
    if (!slab.shapes.tabling(slab.lookupOf(link)).countsNodes()) {
      return Outlook.hasOneProof(outlook) ? needed : NONE;
    }
    long first = slab.shapes.firstRead(slab.lookupOf(link), slab.epochOf(slab.instanceOf(link)));
    int behind = 0;
    long furthestBehind = Epochs.FOREVER;
    for (Coverage.Late late : batchOf(slab, link).lateAt(slab.obligationOf(link))) {
      if (late.through() >= needed || behind == 2) {
        break;
      } else if (!slab.hasMatchedAt(link, late.node())) {
        behind++;
        furthestBehind = Math.min(furthestBehind, late.through());
      }
    }
    if (behind == 2 && Outlook.hasOneProof(outlook)) {
      return needed;
    }
    return furthestBehind < first && Outlook.needsEachNode(outlook) ? first : NONE;
  }

  /** A slot whose nodes count one by one may gain by any node's silence, and others only by all. */
  private static long heardOf(Slab slab, int link) {
    SlabBatch batch = batchOf(slab, link);
    return slab.shapes.tabling(slab.lookupOf(link)).countsNodes()
        ? batch.through()
        : batch.answeredThrough(slab.obligationOf(link));
  }

  /** Has the instance woken by any answer for the due epoch, or for a later one that it reads. */
  static void awaitAnySlot(Slab slab, int instance, long due) {
    int stamp = slab.newStamp(instance);
    for (int link = slab.firstLink(instance); link < slab.endOfLinks(instance); link++) {
      SlabBatch batch = slab.batchOf(link);
      long last = slab.lastRead(link);
      if (batch != null && batch.answeredThrough(slab.obligationOf(link)) < last) {
        batch.setAlarm(Math.min(due, last), link, stamp);
      }
    }
  }

  /** An instance has an outlook only if it has asked all its lookups. */
  private static SlabBatch batchOf(Slab slab, int link) {
    return Objects.requireNonNull(slab.batchOf(link));
  }
}
