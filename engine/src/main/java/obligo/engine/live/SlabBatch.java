package obligo.engine.live;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Objects;
import obligo.engine.owner.AskedBatch;
import obligo.engine.owner.SharedRows;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Gap;
import obligo.protocol.KeyDigest;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import org.jspecify.annotations.Nullable;

/** What a slab asks of one participant. It moves instances on as answers come, and wakes them. */
final class SlabBatch implements Peers.Listener {
  final AskedBatch asked;
  final int participant;

  /** Its place among its slab's batches. */
  final int number;

  private final Slab slab;
  private @Nullable SharedRows unsent;
  private Peers.@Nullable Inquiry inquiry;

  /** By obligation, the newest link that reads it. */
  private int[] newestReader;

  /** An instance and the offset of its window's end, for each link that may still await silence. */
  private long[] waiting;

  private int waitingCount;
  private int openReaders;

  SlabBatch(Slab slab, int participant, Obligations empty, int expectedLinks) {
    this.slab = slab;
    this.participant = participant;
    asked = new AskedBatch(empty);
    unsent = new SharedRows(empty, expectedLinks);
    newestReader = new int[expectedLinks];
    waiting = new long[expectedLinks];
    number = slab.addBatch(this);
  }

  /**
   * Gives the slab's newest instance its next link. It is an error to call this once it is sent.
   */
  void link(int instance, LiveLookup lookup, int[] place, KeyDigest key, Values arguments) {
    Obligations all = asked.obligations();
    int known = all.size();
    long to = slab.lastRead(lookup);
    int row =
        Objects.requireNonNull(unsent)
            .add(
                place,
                all.number(lookup.question()),
                key,
                arguments,
                slab.firstRead(lookup),
                to,
                lookup.isDueAtEnd());
    newestReader = IntArrays.grow(newestReader, row + 1);
    newestReader[row] = slab.addLink(number, row, row < known ? newestReader[row] : Slab.NONE);
    await(instance, to);
    openReaders++;
  }

  private void await(int instance, long to) {
    waiting = LongArrays.grow(waiting, waitingCount + 1);
    waiting[waitingCount++] = (long) slab.offsetOf(to) << Integer.SIZE | instance;
  }

  /** Returns how many links it has. */
  int send(Peers peers) {
    unsent = null;
    inquiry = peers.ask(participant, asked.obligations(), this);
    return openReaders;
  }

  /** Notes that a reader has left. With the last, the batch is cancelled and this is true. */
  boolean release() {
    if (--openReaders > 0) {
      return false;
    }
    Objects.requireNonNull(inquiry).cancel();
    return true;
  }

  @Override
  public void answered(Answers answers) {
    Matches matches = answers.matches();
    for (int i = 0; i < matches.size(); i++) {
      if (tellReaders(matches.obligation(i), matches.epoch(i) - slab.epoch, matches.value(i))) {
        asked.keep(matches, i);
      }
    }
    asked.noteCoverage(answers);
    for (int i = 0; i < answers.gaps().size(); i++) {
      noteGap(answers.gaps().get(i));
    }
    noteSilence(
        slab.offsetOf(answers.coverage().through()), slab.offsetOf(answers.coverage().least()));
  }

  /** Returns whether some reader may need the match again, to be evaluated or explained. */
  private boolean tellReaders(int row, long offset, long value) {
    boolean isNeeded = false;
    for (int link = newestReader[row]; link != Slab.NONE; link = slab.earlierReader(link)) {
      int instance = slab.instanceOf(link);
      Outlook outlook = slab.outlook[instance];
      if (!slab.isOpen(instance) || isMet(outlook)) {
        continue;
      }
      if (outlook != null) {
        int slot = link - slab.firstLink(instance);
        outlook = slab.shapes.outlooks.after(slab.shape[instance], outlook, slot, offset, value);
        slab.setOutlook(instance, outlook);
      }
      slab.wake(instance);
      isNeeded |= !isMet(outlook);
    }
    return isNeeded;
  }

  private static boolean isMet(@Nullable Outlook outlook) {
    return outlook != null && outlook.isProved && outlook.isMet;
  }

  private void noteGap(Gap gap) {
    for (int row = 0; row < asked.obligations().size(); row++) {
      if (asked.touches(gap, row)) {
        for (int link = newestReader[row]; link != Slab.NONE; link = slab.earlierReader(link)) {
          var _ = dropOutlook(slab.instanceOf(link));
        }
      }
    }
  }

  /** Has an instance evaluated from all its answers. False if it needs no more of them. */
  private boolean dropOutlook(int instance) {
    if (!slab.isOpen(instance) || isMet(slab.outlook[instance])) {
      return false;
    }
    slab.setOutlook(instance, null);
    slab.wake(instance);
    return true;
  }

  /**
   * Wakes the instances for which a node has reached their due epoch, or the end of their window.
   * Those for which some other node is late are woken by each answer, until it too is through.
   */
  private void noteSilence(int through, int least) {
    int kept = 0;
    for (int i = 0; i < waitingCount; i++) {
      long link = waiting[i];
      int last = (int) (link >> Integer.SIZE);
      int due = slab.due[(int) link];
      if (due != Slab.LEFT) {
        if (through >= Math.min(due, last)) {
          slab.wake((int) link);
        }
        waiting[kept] = link;
        kept += least < last || last == Integer.MAX_VALUE ? 1 : 0;
      }
    }
    waitingCount = kept;
  }

  @Override
  public void voided() {
    asked.voided();
    waitingCount = 0;
    for (int row = 0; row < asked.obligations().size(); row++) {
      for (int link = newestReader[row]; link != Slab.NONE; link = slab.earlierReader(link)) {
        int instance = slab.instanceOf(link);
        if (dropOutlook(instance)) {
          LiveLookup lookup = slab.shape[instance].lookups[link - slab.firstLink(instance)];
          await(instance, slab.lastRead(lookup));
        }
      }
    }
  }
}
