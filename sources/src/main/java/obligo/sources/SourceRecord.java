package obligo.sources;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import obligo.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * What a source has read of one record.
 *
 * @param timeNs since 1970, or {@link #NO_TIME}
 * @param event as a journal holds it. Null if its type is not declared, so that it is passed over
 * @param changesState whether it turns a key on or off
 * @param restates whether it first turns every key off
 * @param node the node that it names, {@link #NO_NODE} or {@link #NO_MEMBER}
 */
public record SourceRecord(
    long timeNs,
    String type,
    @Nullable Event event,
    @Nullable Id id,
    EarlierIds earlierIds,
    boolean changesState,
    boolean restates,
    int node) {
  public static final long NO_TIME = 0;
  public static final int NO_NODE = -1;

  /** Of a record that is passed over, and names a node that is not its source's. */
  static final int NO_MEMBER = -2;

  /** A digest of a record's id and its event, of 96 bits. Equal digests are taken for a repeat. */
  public record Id(long high, int low) {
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

  /** One that is passed over, whatever is declared later. */
  static SourceRecord nothingAt(long timeNs) {
    return new SourceRecord(timeNs, "", null, null, EarlierIds.NONE, false, false, NO_NODE);
  }

  /** One that serves only to ask whether that id has been saved. */
  static SourceRecord onlyWith(Id id) {
    return new SourceRecord(NO_TIME, "", null, id, EarlierIds.NONE, false, false, NO_NODE);
  }

  /** It is a repeat if any of these has been saved. */
  List<Id> idsOfOriginals() {
    if (id == null) {
      return List.of();
    }
    List<Id> all = new ArrayList<>(earlierIds.ids());
    all.add(id);
    all.add(id.ofAFullerRecord());
    return all;
  }

  /** The least of their times and of another. */
  static long oldestMs(List<SourceRecord> records, long atMostMs) {
    return records.stream()
        .mapToLong(SourceRecord::timeMs)
        .filter(timeMs -> timeMs > 0)
        .reduce(atMostMs, Math::min);
  }

  /** The same record, as one that is sent again on purpose for the restatement of that time. */
  SourceRecord restatedAt(long timeMs) {
    Id again = id == null ? null : new Id(id.high ^ timeMs, id.low);
    return new SourceRecord(
        timeNs, type, event, again, EarlierIds.NONE, changesState, restates, node);
  }

  public long timeMs() {
    return Timestamps.toMs(timeNs);
  }

  /** Whether it makes any difference to its epoch. */
  boolean matters() {
    return event != null || restates;
  }

  SourceRecord at(long otherTimeNs) {
    return new SourceRecord(otherTimeNs, type, event, id, earlierIds, changesState, restates, node);
  }
}
