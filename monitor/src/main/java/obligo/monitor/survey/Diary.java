package obligo.monitor.survey;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import obligo.monitor.logic.EpochSet;

/**
 * What one node's journal shows of one version's standing probes, from some epoch on. A probe that
 * is off, or was never sighted, takes no room.
 */
final class Diary {
  /** An instalment stops at the end of the epoch in which it passes this, so letters stay small. */
  private static final int MOST_ENTRIES_AN_INSTALMENT = 2048;

  /** Those before {@link #first} are only what gives the states' values then. */
  private final List<DiaryEntry> entries = new ArrayList<>(0);

  private EpochSet gaps = EpochSet.NONE;
  private long first;
  private long ended = -1;
  private boolean closed;

  Diary(long first) {
    this.first = first;
  }

  /** The first epoch that it can be asked about. */
  long first() {
    return first;
  }

  /** The first epoch that it lacks, or {@code FOREVER}. */
  long next() {
    return closed ? FOREVER : Math.max(first, ended + 1);
  }

  long ended() {
    return ended;
  }

  boolean closed() {
    return closed;
  }

  int size() {
    return entries.size();
  }

  int sizeFrom(long epoch) {
    return entries.size() - indexOf(epoch);
  }

  void add(Instalment instalment) {
    entries.addAll(instalment.entriesAfter(next() - 1));
    gaps = gaps.union(instalment.gaps());
    ended = Math.max(ended, instalment.ended());
    closed |= instalment.closed();
  }

  /**
   * The epochs from this one on, or as many as fit.
   *
   * @param afresh whether the reader must be told the states that are already on
   */
  Instalment instalment(long from, boolean afresh, IntPredicate wanted) {
    if (from >= next()) {
      return Instalment.quiet(ended, closed);
    }
    List<DiaryEntry> told = new ArrayList<>(0);
    int index = indexOf(from);
    for (DiaryEntry entry : afresh ? inForceAfter(index) : List.<DiaryEntry>of()) {
      if (entry.isReset() || wanted.test(entry.probe())) {
        told.add(entry.at(from));
      }
    }
    for (; index < entries.size(); index++) {
      DiaryEntry entry = entries.get(index);
      if (told.size() >= MOST_ENTRIES_AN_INSTALMENT
          && entry.epoch() > told.getLast().epoch()
          && entry.epoch() <= ended) {
        return new Instalment(entry.epoch() - 1, false, gapsIn(from, entry.epoch()), told);
      }
      if (entry.isReset() || wanted.test(entry.probe())) {
        told.add(entry);
      }
    }
    return new Instalment(ended, closed, gapsIn(from, next()), told);
  }

  void forgetBefore(long epoch) {
    long kept = Math.min(epoch, plus(ended, 1));
    if (kept > first) {
      int index = indexOf(kept);
      List<DiaryEntry> inForce = inForceAfter(index);
      entries.subList(0, index).clear();
      entries.addAll(0, inForce);
      gaps = gapsIn(kept, FOREVER);
      first = kept;
    }
  }

  private EpochSet gapsIn(long start, long end) {
    return gaps.isEmpty() ? gaps : gaps.intersection(EpochSet.of(start, end));
  }

  /** The fewest entries that leave every state as the first so many do. */
  private List<DiaryEntry> inForceAfter(int count) {
    Map<Integer, DiaryEntry> latest = new LinkedHashMap<>();
    for (DiaryEntry entry : entries.subList(0, count)) {
      DiaryEntry reset = latest.get(DiaryEntry.EVERY_STATE);
      if (entry.isReset()) {
        latest.clear();
        latest.put(entry.probe(), entry);
      } else if (entry.ofState() && reset != null && reset.amount() == entry.amount()) {
        latest.remove(entry.probe());
      } else if (entry.ofState()) {
        latest.put(entry.probe(), entry);
      }
    }
    return latest.values().stream().sorted(Comparator.comparingLong(DiaryEntry::epoch)).toList();
  }

  /** How many entries come before this epoch. Nearly always that is all but the last few. */
  private int indexOf(long epoch) {
    int index = entries.size();
    while (index > 0 && entries.get(index - 1).epoch() >= epoch) {
      index--;
    }
    return index;
  }
}
