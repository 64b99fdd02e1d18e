package obligo.engine.late;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.DelayedEvents;
import obligo.model.DelayedEvent;
import obligo.model.SavedEpochs;
import obligo.transport.Gossip;
import org.jspecify.annotations.Nullable;

/**
 * The late events that a monitor knows of. A node tells its own, and whoever passes on matches
 * tells everybody's. So an owner knows that an event was late before any answer counts it.
 *
 * <pre>
 * news = (node list)*        see {@link DelayedEvents}
 * </pre>
 */
final class LateGossip implements Gossip {
  /** So few cannot be joined into fewer. */
  private static final int LEAST_SHRUNK = 4;

  private final int self;
  private final @Nullable SavedEpochs journal;
  private final SortedMap<Integer, DelayedEvents> byNode = new TreeMap<>();

  /** By peer and then by node, the last epoch whose late events have been told. */
  private final Map<Integer, Map<Integer, Long>> told = new HashMap<>();

  /** The peers to which a node passes on what others have answered. */
  private final Set<Integer> toldAll = new HashSet<>();

  private long readThrough = -1;

  /** A hub has no journal. */
  LateGossip(int self, @Nullable SavedEpochs journal) {
    this.self = self;
    this.journal = journal;
  }

  /** By node. Its own are read afresh, since the journal grows during a step. */
  SortedMap<Integer, DelayedEvents> known() {
    List<DelayedEvent> fresh = journal == null ? List.of() : journal.delayedAfter(readThrough);
    if (!fresh.isEmpty()) {
      readThrough = fresh.getLast().saved();
      add(self, fresh);
    }
    return byNode;
  }

  @Override
  public Optional<byte[]> takeNewsFor(int peer) {
    if (known().isEmpty()) {
      return Optional.empty();
    }
    byte[] news =
        take(
            journal == null || toldAll.contains(peer) ? byNode : byNode.subMap(self, self + 1),
            peer,
            told.computeIfAbsent(peer, _ -> new HashMap<>()));
    return news.length == 0 ? Optional.empty() : Optional.of(news);
  }

  void passOnTo(int peer) {
    toldAll.add(peer);
  }

  /** See {@link LateMatches#takeNews}. */
  byte[] takeNewsForASuccessor(Map<Integer, Long> toldThrough) {
    return take(byNode, self, toldThrough);
  }

  private static byte[] take(
      Map<Integer, DelayedEvents> lists, int peer, Map<Integer, Long> toldThrough) {
    var out = new ByteWriter(0);
    lists.forEach(
        (node, events) -> {
          List<DelayedEvent> untold = events.savedAfter(toldThrough.getOrDefault(node, -1L));
          if (node != peer && !untold.isEmpty()) {
            toldThrough.put(node, events.lastSaved());
            out.writeVarint(node);
            DelayedEvents.write(untold, out);
          }
        });
    return out.toByteArray();
  }

  @Override
  public void hear(byte[] news) {
    for (var in = new ByteReader(news); in.hasMore(); ) {
      add(in.readInt(), DelayedEvents.read(in));
    }
  }

  @Override
  public void restarted(int peer) {
    told.remove(peer);
  }

  /** All nodes share the room of one. */
  private void add(int node, List<DelayedEvent> events) {
    byNode.computeIfAbsent(node, _ -> new DelayedEvents()).addAll(events);
    while (byNode.values().stream().mapToLong(DelayedEvents::bytes).sum()
        > DelayedEvents.MOST_BYTES) {
      DelayedEvents longest =
          Collections.max(byNode.values(), Comparator.comparingInt(DelayedEvents::size));
      if (longest.size() < LEAST_SHRUNK) {
        return;
      }
      longest.shrink();
    }
  }
}
