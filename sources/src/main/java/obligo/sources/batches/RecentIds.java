package obligo.sources.batches;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.records.SourceRecord;

/**
 * The ids that were saved lately. It is many small hash tables, so that growing one, or clearing it
 * of expired ids, never stops the source for long.
 */
public final class RecentIds {
  /** What an id takes in a table that has just been rebuilt, which is the most. */
  public static final int BYTES_OF_AN_ID = 25;

  private static final int TABLES = 256;

  private final LongUnaryOperator keptMs;
  private final Table[] tables = new Table[TABLES];
  private final TreeMap<Long, Long> countBySecond = new TreeMap<>();
  private long size;

  /**
   * By the source's {@linkplain obligo.sources.writers.Hold#stampMs stamp}. Seconds count from 1,
   * and 0 is a free slot.
   */
  private long second = 1;

  private long oldestSecond = 1;
  private int lastTidied;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
  private long prefetched;

  /** {@code keptMs} says how far back ids must be known at a stamp. */
  RecentIds(LongUnaryOperator keptMs) {
    this.keptMs = keptMs;
    Arrays.setAll(tables, _ -> new Table());
  }

  long size() {
    return size;
  }

  /** The oldest stamp whose ids are still known. */
  long oldestStampMs() {
    return (oldestSecond - 1) * 1000;
  }

  void advanceTo(long stampMs) {
    if (stampMs / 1000 + 1 > second) {
      second = stampMs / 1000 + 1;
      long keptSeconds = Math.ceilDiv(keptMs.applyAsLong(stampMs), 1000);
      oldestSecond = Math.max(oldestSecond, second - keptSeconds);
      while (!countBySecond.isEmpty() && countBySecond.firstKey() < oldestSecond) {
        size -= countBySecond.pollFirstEntry().getValue();
      }
      // So a source that has gone quiet gives its memory back.
      lastTidied = (lastTidied + 1) % TABLES;
      tables[lastTidied].rebuild();
    }
  }

  boolean contains(SourceRecord.Id id) {
    return isKept(lowAndSecondOf(id));
  }

  /** False only if it has neither this id nor that of a fuller record, which takes one search. */
  boolean mayContain(SourceRecord.Id id) {
    return tableOf(id.high()).hasAnyWith(id.high());
  }

  /**
   * Brings their slots into the processor's cache. These loads overlap, whereas each search waits
   * for memory by itself.
   */
  void prefetch(List<SourceRecord> records) {
    long sum = 0;
    for (SourceRecord record : records) {
      SourceRecord.Id id = record.id();
      sum += id == null ? 0 : tableOf(id.high()).sumOfFirstLines(id.high());
    }
    prefetched = sum;
  }

  /** To the second, of an id that it contains. */
  long stampMsOf(SourceRecord.Id id) {
    return ((lowAndSecondOf(id) & 0xffffffffL) - 1) * 1000;
  }

  private long lowAndSecondOf(SourceRecord.Id id) {
    Table table = tableOf(id.high());
    return table.slots[table.find(id.high(), id.low()) + 1];
  }

  public static void write(Collection<SourceRecord.Id> ids, ByteWriter out) {
    out.writeVarint(ids.size());
    for (SourceRecord.Id id : ids) {
      out.writeLong(id.high());
      out.writeVarint(Integer.toUnsignedLong(id.low()));
    }
  }

  public static List<SourceRecord.Id> read(ByteReader in) {
    List<SourceRecord.Id> ids = new ArrayList<>();
    for (int count = in.readCount(); count > 0; count--) {
      ids.add(new SourceRecord.Id(in.readLong(), (int) in.readVarint()));
    }
    return ids;
  }

  /** Adds them with the present stamp. */
  void addAll(List<SourceRecord.Id> ids) {
    for (SourceRecord.Id id : ids) {
      tableOf(id.high()).add(id.high(), (long) id.low() << 32 | second);
    }
    long count = ids.size();
    if (count > 0) {
      size += count;
      countBySecond.merge(second, count, Long::sum);
    }
  }

  private Table tableOf(long high) {
    return tables[(int) high & (TABLES - 1)];
  }

  private boolean isKept(long lowAndSecond) {
    return (lowAndSecond & 0xffffffffL) >= oldestSecond;
  }

  /** Open addressing. A slot is two words: an id's high bits, and its low bits with its second. */
  private final class Table {
    private static final int LEAST_SLOTS = 4;
    private static final int WORDS_OF_A_CACHE_LINE = 8;
    private static final int PERCENT_FULL_AT_FIRST = 65;
    private static final int PERCENT_FULL_AT_MOST = 85;

    long[] slots = new long[2 * LEAST_SLOTS];
    private int used;

    /** Where that id is, or else the free slot where it belongs. */
    int find(long high, int low) {
      int at = homeOf(high);
      while (slots[at + 1] != 0 && (slots[at] != high || (int) (slots[at + 1] >>> 32) != low)) {
        at = at + 2 == slots.length ? 0 : at + 2;
      }
      return at;
    }

    private int homeOf(long high) {
      return 2 * (int) Math.unsignedMultiplyHigh(high, slots.length / 2);
    }

    boolean hasAnyWith(long high) {
      int at = homeOf(high);
      while (slots[at + 1] != 0 && slots[at] != high) {
        at = at + 2 == slots.length ? 0 : at + 2;
      }
      return slots[at + 1] != 0;
    }

    long sumOfFirstLines(long high) {
      int at = homeOf(high);
      return slots[at] + slots[Math.min(at + WORDS_OF_A_CACHE_LINE, slots.length - 1)];
    }

    void add(long high, long lowAndSecond) {
      if (200L * (used + 1) > (long) PERCENT_FULL_AT_MOST * slots.length) {
        rebuild();
      }
      put(high, lowAndSecond);
    }

    private void put(long high, long lowAndSecond) {
      int at = find(high, (int) (lowAndSecond >>> 32));
      used += slots[at + 1] == 0 ? 1 : 0;
      slots[at] = high;
      slots[at + 1] = lowAndSecond;
    }

    void rebuild() {
      long[] old = slots;
      long kept = 0;
      for (int at = 0; at < old.length; at += 2) {
        kept += isKept(old[at + 1]) ? 1 : 0;
      }
      slots = new long[2 * Math.toIntExact(LEAST_SLOTS + kept * 100 / PERCENT_FULL_AT_FIRST)];
      used = 0;
      for (int at = 0; at < old.length; at += 2) {
        if (isKept(old[at + 1])) {
          put(old[at], old[at + 1]);
        }
      }
    }
  }
}
