package obligo.sources.records;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import obligo.model.Event;
import obligo.sources.settings.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * What a source has read of one record, or one of the several events that its mappings make of one.
 * Those have the same time and node, and are saved together.
 *
 * @param timeNs since 1970, or {@link #NO_TIME}
 * @param event as a journal holds it. Null if its type is not declared, so that it is passed over
 * @param changesState whether it turns a key on or off
 * @param restates whether it first turns every key off
 * @param node the node that it names, {@link #NO_NODE} or {@link #NO_MEMBER}
 * @param follows whether it is of the same record as the one before it
 * @param flaw null, or what is wrong with a bad record that leaves a gap
 */
public record SourceRecord(
    long timeNs,
    String type,
    @Nullable Event event,
    @Nullable Id id,
    EarlierIds earlierIds,
    boolean changesState,
    boolean restates,
    int node,
    boolean follows,
    @Nullable String flaw) {
  public static final long NO_TIME = 0;
  public static final int NO_NODE = -1;

  /** Of a record that is passed over, and names a node that is not its source's. */
  static final int NO_MEMBER = -2;

  /** A digest of a record's id and its event, of 96 bits. Equal digests are taken for a repeat. */
  public record Id(long high, int low) {
    static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    /** That of a whole post. Its body is part of it, so a key that is used again drops nothing. */
    public static Id ofPost(String key, byte[] body, long secret) {
      return of(Hashing.xxh3_128(secret).hashStream().putString(key).putByteArray(body).get());
    }

    /** Stands for any record that has this one's values, and further added fields. */
    Id ofAFullerRecord() {
      return new Id(high, ~low);
    }

    static Id of(HashValue128 digest) {
      return new Id(digest.getMostSignificantBits(), (int) digest.getLeastSignificantBits());
    }
  }

  /** The first or only one of a good record. */
  public SourceRecord(
      long timeNs,
      String type,
      @Nullable Event event,
      @Nullable Id id,
      EarlierIds earlierIds,
      boolean changesState,
      boolean restates,
      int node) {
    this(timeNs, type, event, id, earlierIds, changesState, restates, node, false, null);
  }

  /** A bad record, whose time and node may not be known. */
  public static SourceRecord bad(String flaw, long timeNs, @Nullable Id id, int node) {
    return new SourceRecord(timeNs, "", null, id, EarlierIds.NONE, false, false, node, false, flaw);
  }

  /** One that is passed over, whatever is declared later. */
  public static SourceRecord nothingAt(long timeNs) {
    return new SourceRecord(timeNs, "", null, null, EarlierIds.NONE, false, false, NO_NODE);
  }

  /** One that serves only to ask whether that id has been saved. */
  public static SourceRecord onlyWith(Id id) {
    return new SourceRecord(NO_TIME, "", null, id, EarlierIds.NONE, false, false, NO_NODE);
  }

  /**
   * The same, as one of a record's events. Its id depends only on how many of its type came before
   * it, so an entry that is added for another type leaves it as it was.
   */
  SourceRecord amongOthers(int ofItsTypeBefore, boolean followsAny) {
    Id own = id == null ? null : new Id(id.high + Id.GOLDEN_RATIO * ofItsTypeBefore, id.low);
    return new SourceRecord(
        timeNs, type, event, own, earlierIds, changesState, restates, node, followsAny, flaw);
  }

  /** Whether it is a bad record that could belong to several epochs. */
  public boolean isBadAndUntimed() {
    return flaw != null && timeNs == NO_TIME;
  }

  /** It is a repeat if any of these has been saved. */
  public List<Id> idsOfOriginals() {
    if (id == null) {
      return List.of();
    }
    List<Id> all = new ArrayList<>(earlierIds.ids());
    all.add(id);
    all.add(id.ofAFullerRecord());
    return all;
  }

  /** Whether any of {@link #idsOfOriginals} passes, with no list made. */
  public boolean hasAnOriginalThat(Predicate<Id> passes) {
    if (id == null) {
      return false;
    }
    List<Id> earlier = earlierIds.ids();
    for (int at = 0; at < earlier.size(); at++) {
      if (passes.test(earlier.get(at))) {
        return true;
      }
    }
    return passes.test(id) || passes.test(id.ofAFullerRecord());
  }

  /** The least of their times and of another. */
  public static long oldestMs(List<SourceRecord> records, long atMostMs) {
    long oldestMs = atMostMs;
    for (SourceRecord record : records) {
      oldestMs = record.timeMs() > 0 ? Math.min(oldestMs, record.timeMs()) : oldestMs;
    }
    return oldestMs;
  }

  /** The same record, as one that is sent again on purpose for the restatement of that time. */
  public SourceRecord restatedAt(long timeMs) {
    Id again = id == null ? null : new Id(id.high ^ timeMs, id.low);
    return new SourceRecord(
        timeNs, type, event, again, EarlierIds.NONE, changesState, restates, node, follows, flaw);
  }

  public long timeMs() {
    return Timestamps.toMs(timeNs);
  }

  /** Whether it makes any difference to its epoch. */
  public boolean matters() {
    return event != null || restates || (flaw != null && timeNs != NO_TIME);
  }

  public SourceRecord at(long otherTimeNs) {
    return new SourceRecord(
        otherTimeNs, type, event, id, earlierIds, changesState, restates, node, follows, flaw);
  }
}
