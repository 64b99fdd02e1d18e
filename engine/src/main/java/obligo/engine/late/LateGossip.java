package obligo.engine.late;

import java.util.Arrays;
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
import obligo.formats.UnsealedEvents;
import obligo.model.DelayedEvent;
import obligo.model.SavedEpochs;
import obligo.transport.Gossip;
import org.jspecify.annotations.Nullable;

/**
 * The late events that a monitor knows of. A node tells its own, and whoever passes on matches
 * tells everybody's. So an owner knows that an event was late before any answer counts it.
 *
 * <pre>
 * news = (head list)*        see {@link DelayedEvents}
 * head = node * 2, plus 1 if these are {@link UnsealedEvents}
 * stored = (0 0)? news
 * </pre>
 *
 * Rows of the store have no version of their own. So from level 10, stored news begins with an
 * empty list, which no earlier level wrote. Without that, each of its events may be a repeat.
 */
final class LateGossip implements Gossip {
  /** So few cannot be joined into fewer. */
  private static final int LEAST_SHRUNK = 4;

  private static final byte[] MARKS_REPEATS = {0, 0};

  private final int self;
  private final @Nullable SavedEpochs journal;
  private final SortedMap<Integer, DelayedEvents> byNode = new TreeMap<>();

  /** By peer and then by node, the last epoch whose late events have been told. */
  private final Map<Integer, Map<Integer, Long>> told = new HashMap<>();

  /** The peers to which a node passes on what others have answered. */
  private final Set<Integer> toldAll = new HashSet<>();

  private final SortedMap<Integer, UnsealedEvents> unsealed = new TreeMap<>();

  /** By peer and then by node, how many additions to those have been told. */
  private final Map<Integer, Map<Integer, Long>> toldUnsealed = new HashMap<>();

  /** By node, those in the order of their epochs. A list is dropped when they change. */
  private final Map<Integer, DelayedEvents> sortedUnsealed = new HashMap<>();

  private long readThrough = -1;
  private long additionsRead;
  private boolean isFresh;

  /** A hub has no journal. */
  LateGossip(int self, @Nullable SavedEpochs journal) {
    this.self = self;
    this.journal = journal;
  }

  /** By node. Its own are read afresh, since the journal grows during a step. */
  SortedMap<Integer, DelayedEvents> known() {
    if (journal == null) {
      return byNode;
    }
    // In this order, so that none is missed as its epoch is sealed.
    long additions = journal.unsealedAdditions();
    if (additions != additionsRead) {
      addUnsealed(self, journal.unsealedAfter(additionsRead));
      additionsRead = additions;
    }
    List<DelayedEvent> fresh = journal.delayedAfter(readThrough);
    if (!fresh.isEmpty()) {
      readThrough = fresh.getLast().saved();
      add(self, fresh);
    }
    return byNode;
  }

  /** A node's late events whose epochs are open. It is the same object until they change. */
  DelayedEvents unsealedOf(int node) {
    return sortedUnsealed.computeIfAbsent(
        node,
        _ -> {
          var sorted = new DelayedEvents();
          sorted.addAll(
              unsealed.getOrDefault(node, new UnsealedEvents()).after(0).stream()
                  .sorted(Comparator.comparingLong(DelayedEvent::saved))
                  .toList());
          return sorted;
        });
  }

  @Override
  public Optional<byte[]> takeNewsFor(int peer) {
    if (known().isEmpty()) {
      return Optional.empty();
    }
    var lists = journal == null || toldAll.contains(peer) ? byNode : byNode.subMap(self, self + 1);
    ByteWriter out = take(lists, peer, told.computeIfAbsent(peer, _ -> new HashMap<>()));
    Map<Integer, Long> additionsTold = toldUnsealed.computeIfAbsent(peer, _ -> new HashMap<>());
    unsealed.forEach(
        (node, events) -> {
          if (node != peer && lists.containsKey(node)) {
            write(2L * node + 1, events.after(additionsTold.getOrDefault(node, 0L)), out);
            additionsTold.put(node, events.additions());
          }
        });
    return out.size() == 0 ? Optional.empty() : Optional.of(out.toByteArray());
  }

  @Override
  public boolean takeIsFresh() {
    var _ = known();
    boolean wasFresh = isFresh;
    isFresh = false;
    return wasFresh;
  }

  void passOnTo(int peer) {
    toldAll.add(peer);
  }

  /** See {@link LateMatches#takeNews}. */
  byte[] takeNewsForASuccessor(Map<Integer, Long> toldThrough) {
    ByteWriter news = take(byNode, self, toldThrough);
    var out = new ByteWriter(0);
    if (news.size() > 0) {
      out.writeRaw(MARKS_REPEATS, 0, MARKS_REPEATS.length);
      out.writeRaw(news);
    }
    return out.toByteArray();
  }

  /** Takes what {@link #takeNewsForASuccessor} gave, in this release or an earlier one. */
  void inherit(byte[] stored) {
    boolean marksRepeats =
        Arrays.equals(Arrays.copyOf(stored, MARKS_REPEATS.length), MARKS_REPEATS);
    var in = new ByteReader(stored);
    if (marksRepeats && in.hasMore()) {
      in.skip(MARKS_REPEATS.length);
    }
    hear(in, marksRepeats);
  }

  private static ByteWriter take(
      Map<Integer, DelayedEvents> lists, int peer, Map<Integer, Long> toldThrough) {
    var out = new ByteWriter(0);
    lists.forEach(
        (node, events) -> {
          List<DelayedEvent> untold = events.savedAfter(toldThrough.getOrDefault(node, -1L));
          if (node != peer && !untold.isEmpty()) {
            toldThrough.put(node, events.lastSaved());
            write(2L * node, untold, out);
          }
        });
    return out;
  }

  private static void write(long head, List<DelayedEvent> events, ByteWriter out) {
    if (!events.isEmpty()) {
      out.writeVarint(head);
      DelayedEvents.write(events, out);
    }
  }

  @Override
  public void hear(byte[] news) {
    hear(new ByteReader(news), /* marksRepeats= */ true);
  }

  private void hear(ByteReader in, boolean marksRepeats) {
    while (in.hasMore()) {
      int head = in.readInt();
      List<DelayedEvent> events = DelayedEvents.readStored(marksRepeats, in);
      if (head % 2 == 0) {
        add(head / 2, events);
      } else {
        addUnsealed(head / 2, events);
      }
    }
  }

  @Override
  public void restarted(int peer) {
    told.remove(peer);
    toldUnsealed.remove(peer);
    isFresh |= !byNode.isEmpty();
  }

  /** Here too, all nodes share the room of one. */
  private void addUnsealed(int node, List<DelayedEvent> events) {
    UnsealedEvents known = unsealed.computeIfAbsent(node, _ -> new UnsealedEvents());
    add(node, List.of());
    long before = known.additions();
    known.addAll(events);
    if (known.additions() == before) {
      return;
    }
    isFresh = true;
    sortedUnsealed.remove(node);
    if (unsealed.values().stream().mapToLong(UnsealedEvents::bytes).sum()
        > DelayedEvents.MOST_BYTES) {
      Collections.max(unsealed.values(), Comparator.comparingLong(UnsealedEvents::bytes)).join();
      sortedUnsealed.clear();
    }
  }

  /** All nodes share the room of one. */
  private void add(int node, List<DelayedEvent> events) {
    DelayedEvents known = byNode.computeIfAbsent(node, _ -> new DelayedEvents());
    long before = known.lastSaved();
    known.addAll(events);
    isFresh |= known.lastSaved() > before;
    UnsealedEvents open = unsealed.get(node);
    if (open != null && open.dropThrough(known.lastSaved())) {
      sortedUnsealed.remove(node);
    }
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
