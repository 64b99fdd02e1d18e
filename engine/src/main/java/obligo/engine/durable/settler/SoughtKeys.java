package obligo.engine.durable.settler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.engine.durable.rows.Durability;
import obligo.model.Epochs;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a {@link PastSearch} must ask about, in the order of their rows.
 *
 * @param gaps those of the rows that it need not ask about
 */
record SoughtKeys(List<Key> keys, List<Gap> gaps) {
  /**
   * One key of a row.
   *
   * @param prefixBits unless it is 0, only so many of the key are known
   * @param witness that of the key, if it is known whole but its row has only a prefix
   */
  record Key(int row, long high, long low, int prefixBits, long witness) {}

  /** A node's own settler can search for a prefix. */
  static SoughtKeys atANode(Feed.Stored stored, Durability durability) {
    Obligations batch = stored.batch().obligations();
    List<Key> keys = new ArrayList<>();
    for (int row = stored.first(); row < stored.end(); row++) {
      long prefix = durability.prefixOf(batch.keyHigh(row));
      int bits = batch.prefixBits(row);
      keys.add(bits == 0 ? whole(batch, row) : new Key(row, prefix, 0, bits, Matches.NO_WITNESS));
    }
    return new SoughtKeys(keys, List.of());
  }

  /** Null if the past of a row that has only a prefix is not among the recent keys. */
  static @Nullable SoughtKeys atAShare(
      Feed.Stored stored, RecentKeys recent, List<Integer> members, Frontier upTo) {
    Obligations batch = stored.batch().obligations();
    Map<QueryName, Long> firstKnown = new HashMap<>();
    List<Key> keys = new ArrayList<>();
    long firstRead = Epochs.FOREVER;
    for (int row = stored.first(); row < stored.end(); row++) {
      QueryName subject = ObligationTable.subjectOf(stored.queryAt(row));
      boolean isPrefix = batch.prefixBits(row) > 0;
      if (stored.queryAt(row) instanceof Query.Events
          && batch.from(row)
              >= firstKnown.computeIfAbsent(
                  subject, _ -> recent.firstKnown(subject, members, upTo))) {
        firstRead = Math.min(firstRead, batch.from(row));
        for (RecentKeys.Key fed : recent.like(subject, batch.keyHigh(row))) {
          if (isPrefix) {
            long witness = Matches.witnessOf(fed.high(), fed.low());
            keys.add(new Key(row, fed.high(), Integer.toUnsignedLong(fed.low()), 0, witness));
          } else if (fed.high() == batch.keyHigh(row) && fed.low() == (int) batch.keyLow(row)) {
            keys.add(whole(batch, row));
          }
        }
      } else if (isPrefix) {
        return null;
      } else {
        keys.add(whole(batch, row));
      }
    }
    return new SoughtKeys(keys, recent.gapsIn(firstRead, upTo));
  }

  private static Key whole(Obligations batch, int row) {
    return new Key(row, batch.keyHigh(row), batch.keyLow(row), 0, Matches.NO_WITNESS);
  }
}
