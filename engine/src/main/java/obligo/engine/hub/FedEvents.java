package obligo.engine.hub;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import obligo.model.Prefetch;
import obligo.protocol.Matches;

/**
 * Joins the keys that members have fed of one index with the obligations that wait. No field is
 * fed, since few obligations read any: one that does is forwarded to just the members that have its
 * key, for just the epochs in which they have it.
 *
 * <p>Both sides are searched a bunch of keys at a time, so that their cache misses overlap.
 */
final class FedEvents implements Rendezvous.Store {
  private final Agenda agenda;
  private final FedKeys keys = new FedKeys();
  private final int[] heads = new int[Prefetch.BUNCH];
  private final long[] newest = new long[Prefetch.BUNCH];
  private final long[] oldest = new long[Prefetch.BUNCH];

  /** The first half of each key of an answer, and its row. */
  private long[] sorted = {};

  FedEvents(Agenda agenda) {
    this.agenda = agenda;
  }

  @Override
  public void take(Matches fed) {
    sorted = LongArrays.grow(sorted, fed.size(), 0);
    for (int at = 0; at < fed.size(); at++) {
      sorted[at] = (fed.keyHigh(at) & -1L << Integer.SIZE) | at;
    }
    Arrays.sort(sorted, 0, fed.size());
    for (int start = 0, end; start < fed.size(); start = end) {
      end = start + 1;
      while (end < fed.size() && commonBits(start, end) >= Integer.SIZE) {
        end++;
      }
      if (end > start + 1) {
        LongArrays.unstableSort(
            sorted,
            start,
            end,
            (one, other) -> Long.compare(fed.epoch((int) one), fed.epoch((int) other)));
      }
      int common =
          Math.max(
              start == 0 ? 0 : commonBits(start - 1, start),
              end == fed.size() ? 0 : commonBits(start, end));
      for (int i = start; i < end; i++) {
        int at = (int) sorted[i];
        int count = (int) Math.min(fed.value(at), Integer.MAX_VALUE);
        keys.add(fed.keyHigh(at), fed.keyLow(at), fed.epoch(at), fed.node(at), common + 1, count);
      }
    }
  }

  private int commonBits(int one, int other) {
    return Long.numberOfLeadingZeros(sorted[one] ^ sorted[other]);
  }

  @Override
  public void join(Watches watches) {
    for (long start = keys.linked(); start < keys.end(); start += Prefetch.BUNCH) {
      findWatches(watches, start, (int) Math.min(Prefetch.BUNCH, keys.end() - start));
    }
    keys.link();
    for (int start = watches.linked(); start < watches.size(); start += Prefetch.BUNCH) {
      findEntries(watches, start, Math.min(Prefetch.BUNCH, watches.size() - start));
    }
  }

  private void findWatches(Watches watches, long start, int count) {
    for (int i = 0; i < count; i++) {
      heads[i] = watches.head(keys.high(start + i));
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int watch = Math.max(0, heads[i]);
      sum += watches.high(watch) + watches.row(watch);
    }
    Prefetch.keep(sum);
    for (int i = 0; i < count; i++) {
      long high = keys.high(start + i);
      int low = keys.low(start + i);
      for (int watch = watches.find(heads[i], high, low);
          watch != Watches.NONE;
          watch = watches.find(watches.next(watch), high, low)) {
        meet(watches, watch, start + i);
      }
    }
  }

  private void findEntries(Watches watches, int start, int count) {
    for (int i = 0; i < count; i++) {
      newest[i] = keys.newestLike(watches.high(start + i));
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long from = watches.from(start + i);
      oldest[i] = i > 0 && from == watches.from(start + i - 1) ? oldest[i - 1] : keys.firstOf(from);
      sum += newest[i] >= oldest[i] ? keys.high(newest[i]) : 0;
    }
    Prefetch.keep(sum);
    for (int i = 0; i < count; i++) {
      int watch = start + i;
      boolean isHot = watches.readsFields(watch) && isHot(watches, watch, newest[i], oldest[i]);
      for (long entry = newest[i];
          entry >= oldest[i] && watches.to(watch) >= 0;
          entry = keys.earlier(entry)) {
        if (keys.high(entry) != watches.high(watch) || keys.low(entry) != watches.low(watch)) {
          continue;
        }
        if (!isHot) {
          meet(watches, watch, entry);
        } else if (concerns(watches, watch, entry)) {
          watches.askFrom(watch, keys.node(entry), watches.from(watch), agenda);
        }
      }
    }
  }

  private boolean isHot(Watches watches, int watch, long newestEntry, long oldestEntry) {
    int found = 0;
    for (long entry = newestEntry; entry >= oldestEntry; entry = keys.earlier(entry)) {
      if (keys.high(entry) == watches.high(watch) && ++found > Watches.MOST_FETCHES) {
        watches.noteHot(watch);
        return true;
      }
    }
    return false;
  }

  private boolean concerns(Watches watches, int watch, long entry) {
    long epoch = keys.epoch(entry);
    return epoch <= watches.to(watch)
        && epoch >= watches.from(watch)
        && watches.isAbout(watch, keys.node(entry));
  }

  private void meet(Watches watches, int watch, long entry) {
    long epoch = keys.epoch(entry);
    int node = keys.node(entry);
    if (!concerns(watches, watch, entry)) {
      watches.endIfOver(watch);
      return;
    }
    RoutedBatch batch = watches.batch(watch);
    int row = watches.row(watch);
    agenda.charge(1);
    if (batch.hasEnded() || (watches.readsFields(watch) && batch.isSatisfied(row))) {
      watches.end(watch);
    } else if (watches.readsFields(watch)) {
      fetch(watches, watch, node, epoch, keys.bits(entry));
    } else if (watches.needsAny(watch)) {
      batch.addOnlyMatch(row, node, epoch);
      watches.end(watch);
      agenda.noteMatch(batch);
    } else {
      batch.addFed(row, node, epoch, keys.count(entry));
      agenda.noteMatch(batch);
    }
  }

  /**
   * A key that proves hot is asked about from this epoch on. Only new entries can prove that, and
   * those of one key and node come in the order of their epochs.
   */
  private void fetch(Watches watches, int watch, int node, long epoch, int bits) {
    RoutedBatch batch = watches.batch(watch);
    int row = watches.row(watch);
    if (!watches.mayFetch(watch)) {
      watches.askFrom(watch, node, epoch, agenda);
    }
    if (epoch < batch.askedFrom(row, node)) {
      agenda.fetch(batch, row, node, epoch, bits);
    }
  }

  @Override
  public long bytes() {
    return keys.bytes();
  }

  @Override
  public long trim(long keepFrom, long mostBytes) {
    return keys.trim(keepFrom, mostBytes);
  }
}
