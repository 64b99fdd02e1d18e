package obligo.engine.durable.settler;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.engine.durable.rows.Durability;
import obligo.model.Epochs;
import obligo.planner.QueryName;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the events that members have lately fed to a keeper. A new row whose key is not among
 * them has no match in those epochs, so nobody need be asked. For a row that has only a prefix,
 * they are the whole keys to ask about.
 *
 * <p>That holds only from {@link #firstKnown} on, and only for events. Earlier epochs, and all
 * states, are asked about.
 */
public final class RecentKeys {
  /** Keys are forgotten a generation at a time, and there are about so many. */
  private static final int GENERATIONS = 8;

  /** A row that was recent when it was sent is searched for within so many more epochs. */
  private static final int SPARE_EPOCHS = 60;

  record Key(long high, int low) {}

  /** Those of one digest, newest first. */
  private record Chain(long high, int low, @Nullable Chain rest) {}

  /** The epochs of one member whose keys have all been added. */
  private record Span(long first, long last) {}

  private static final class Generation {
    final Long2ObjectMap<Chain> byDigest = new Long2ObjectOpenHashMap<>();
    final long firstEpoch;
    long lastEpoch;
    int size;

    Generation(long firstEpoch) {
      this.firstEpoch = firstEpoch;
    }
  }

  private final Durability durability;
  private final long epochs;
  private final int mostKeys;
  private final Map<QueryName, Map<Integer, Span>> spans = new HashMap<>();
  private final Deque<Generation> generations = new ArrayDeque<>();
  private final Deque<Gap> gaps = new ArrayDeque<>();
  private int size;

  /** Keys and gaps of earlier epochs may have gone, for their age or for want of room. */
  private long firstKept;

  private long firstWithRoom;

  public RecentKeys(Durability durability) {
    this.durability = durability;
    epochs = durability.recentEpochs() + SPARE_EPOCHS;
    mostKeys = durability.rowsOfAShare() / 2;
  }

  /**
   * Notes that a member feeds an index for these epochs. Returns false if it has had them all, and
   * otherwise their keys and gaps must be added.
   */
  public boolean extend(QueryName index, int member, long first, long last) {
    Map<Integer, Span> ofIndex = spans.computeIfAbsent(index, _ -> new HashMap<>());
    Span span = ofIndex.get(member);
    if (span != null && last <= span.last()) {
      return false;
    }
    boolean goesOn = span != null && first <= span.last() + 1;
    ofIndex.put(member, new Span(span != null && goesOn ? span.first() : first, last));
    firstKept = last < Epochs.FOREVER ? Math.max(firstKept, last - epochs) : firstKept;
    generations.removeIf(this::forgetIfOld);
    gaps.removeIf(gap -> gap.to() < firstKept);
    return true;
  }

  /** Comes before members begin to withhold keys. */
  public void forgetAll() {
    spans.clear();
    generations.clear();
    gaps.clear();
    size = 0;
  }

  private boolean forgetIfOld(Generation generation) {
    size -= generation.lastEpoch < firstKept ? generation.size : 0;
    return generation.lastEpoch < firstKept;
  }

  public void add(QueryName index, long high, int low, long epoch) {
    if (epoch < firstKept) {
      return;
    }
    if (generations.isEmpty()
        || generations.getLast().size > mostKeys / GENERATIONS
        || generations.getLast().firstEpoch + epochs / GENERATIONS < epoch) {
      generations.add(new Generation(epoch));
    }
    Generation newest = generations.getLast();
    newest.lastEpoch = Math.max(newest.lastEpoch, epoch);
    long digest = digestOf(index, high);
    Chain same = newest.byDigest.get(digest);
    for (Chain each = same; each != null; each = each.rest()) {
      if (each.high() == high && each.low() == low) {
        return;
      }
    }
    newest.byDigest.put(digest, new Chain(high, low, same));
    newest.size++;
    if (++size > mostKeys) {
      Generation oldest = generations.remove();
      size -= oldest.size;
      firstWithRoom = Math.max(firstWithRoom, oldest.lastEpoch + 1);
      firstKept = Math.max(firstKept, firstWithRoom);
    }
  }

  public void add(Gap gap) {
    gaps.add(gap);
  }

  /** The first epoch from which on it has all that these members had, up to a frontier. */
  long firstKnown(QueryName index, Collection<Integer> members, Frontier upTo) {
    Map<Integer, Span> ofIndex = spans.getOrDefault(index, Map.of());
    long first = 0;
    for (int member : members) {
      Span span = ofIndex.get(member);
      long last = upTo.at(member);
      long known =
          span == null || span.last() < last ? last + 1 : Math.max(span.first(), firstKept);
      first = Math.max(first, Math.min(known, last + 1));
    }
    return first;
  }

  /**
   * The first epoch that it expects to know of all these members, for as long as that is recent.
   */
  long firstPromised(Collection<Integer> members) {
    long first = spans.isEmpty() ? Epochs.FOREVER : firstWithRoom;
    for (Map<Integer, Span> ofIndex : spans.values()) {
      for (int member : members) {
        Span span = ofIndex.get(member);
        first = Math.max(first, span == null ? Epochs.FOREVER : span.first());
      }
    }
    return first;
  }

  /** Includes all that have the same prefix as a key. */
  Set<Key> like(QueryName index, long keyHigh) {
    Set<Key> keys = new LinkedHashSet<>();
    for (Generation generation : generations) {
      Chain each = generation.byDigest.get(digestOf(index, keyHigh));
      for (; each != null; each = each.rest()) {
        keys.add(new Key(each.high(), each.low()));
      }
    }
    return keys;
  }

  /** The gaps from an epoch on, and up to a frontier. */
  List<Gap> gapsIn(long from, Frontier upTo) {
    return gaps.stream()
        .filter(gap -> from <= gap.to() && gap.from() <= upTo.at(gap.node()))
        .map(gap -> new Gap(gap.node(), gap.from(), Math.min(gap.to(), upTo.at(gap.node()))))
        .distinct()
        .toList();
  }

  private long digestOf(QueryName index, long keyHigh) {
    return StoredObligation.digest(index, durability.prefixOf(keyHigh));
  }
}
