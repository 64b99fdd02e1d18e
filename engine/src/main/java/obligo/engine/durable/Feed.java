package obligo.engine.durable;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import obligo.protocol.Lasting;
import obligo.protocol.Lasting.Cursor;
import obligo.protocol.Lasting.Tag;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/**
 * A settler's answers to one owner in one session, about itself or about a share that it keeps. It
 * is the settler's side of the cursor.
 */
final class Feed {
  /** It pauses while the owner has yet to take so many pieces, by their {@link Weight}. */
  private static final int MOST_PIECES_UNTAKEN = 4;

  /** Searches that find more begin again, with fewer rows. */
  private static final int MOST_PIECES_SEARCHED = 8;

  /** Further rows that are satisfied stay until their next match, or the end of their windows. */
  private static final int MOST_SATISFIED = 1 << 17;

  /** A search takes a trip or more, so small batches go together, with about so many rows. */
  private static final int MOST_ROWS_SEARCHED = 4096;

  /** The silence of some members waits so long for that of the others. */
  private static final int SILENCE_WAIT_MS = 110;

  /** The rows from {@code first} up to {@code end} of a saved batch, which the cursor lacks. */
  record Stored(
      Lasting.Keep batch,
      List<byte[]> keys,
      IntPredicate isAboutAState,
      long mark,
      int first,
      int end) {
    InstanceId instanceAt(int row) {
      return batch.tags().get(row).instance();
    }

    Stored part(int from, int to) {
      return new Stored(batch, keys, isAboutAState, mark, from, to);
    }
  }

  /**
   * A match.
   *
   * @param satisfied the key of its row, if that needs no other
   */
  @SuppressWarnings("ArrayRecordComponent") // Matches are never compared.
  record Found(
      Tag tag, int node, long epoch, long value, Values report, byte @Nullable [] satisfied) {
    static void forEachIn(
        Matches all, Tag tag, byte @Nullable [] satisfied, Consumer<Found> taker) {
      for (int at = 0; at < all.size(); at++) {
        taker.accept(
            new Found(tag, all.node(at), all.epoch(at), all.value(at), all.report(at), satisfied));
      }
    }
  }

  private final DurableContext context;
  private final int account;
  private final int piece;
  private final int[] nodes;
  private final Consumer<Lasting> toOwner;
  private final Deque<Stored> stored = new ArrayDeque<>();
  private final Deque<PastSearch> searches = new ArrayDeque<>();

  /** The matches whose rows can go once the owner has saved a cursor that covers them. */
  private final Deque<Found> satisfied = new ArrayDeque<>();

  /** For each node: it has all matches through this epoch. */
  private final long[] through;

  /** And rows have been looked up through this one, so a new row comes too late for it. */
  private final long[] lookedUp;

  /** As in the {@link Cursor}. */
  private final Map<Integer, InstanceId> leftOut;

  private final RollCalls rollCalls;
  private boolean isCancelled;
  private InstanceId end;
  private Frontier told;
  private boolean hasMoved;
  private long answerAtMs = Long.MAX_VALUE;
  private int untakenWeight;
  private int rowsAtOnce = Integer.MAX_VALUE;
  private Matches matches = new Matches();
  private Weight weight = new Weight();
  private final List<Tag> tags = new ArrayList<>();
  private final List<Gap> gaps = new ArrayList<>();

  Feed(
      DurableContext context,
      RollCalls rollCalls,
      int account,
      int[] nodes,
      Cursor start,
      Consumer<Lasting> toOwner) {
    this.context = context;
    this.account = account;
    piece = context.durability().weightOfAPiece();
    this.nodes = nodes;
    this.toOwner = toOwner;
    end = start.end();
    told = start.through();
    through = Arrays.stream(nodes).mapToLong(told::at).toArray();
    lookedUp = through.clone();
    this.rollCalls = rollCalls;
    leftOut = new TreeMap<>(start.leftOut());
    awaitTheLeftOut();
  }

  /** The number of its {@link Account}, which its rows name as their owner. */
  int account() {
    return account;
  }

  long through(int node) {
    return through[Arrays.binarySearch(nodes, node)];
  }

  boolean takesEpochs() {
    int held = 0;
    for (PastSearch search : searches) {
      held += search.held();
    }
    return hasCredit() && held < MOST_PIECES_UNTAKEN * piece;
  }

  /**
   * Removes and returns those that have no credit, in the middle of an epoch. They hold up no other
   * owner, and are later offered all of that epoch again.
   */
  static List<Feed> leaveBehind(Collection<Feed> together) {
    List<Feed> paused = together.stream().filter(feed -> !feed.hasCredit()).toList();
    for (Feed feed : paused) {
      together.remove(feed);
      feed.send(Cursor.NO_MARK, 0);
      feed.putSearchesBack();
    }
    return paused;
  }

  void tell(Lasting frame) {
    toOwner.accept(frame);
  }

  /** Takes a match of a new epoch. A row whose search has yet to begin will find it then. */
  void offer(Found found) {
    if (found.tag().instance().isBefore(end)) {
      // One row's matches of an epoch stay together, or the owner would take some for repeats.
      if (weight.rows() >= piece && !tags.getLast().equals(found.tag())) {
        send(Cursor.NO_MARK, 0);
      }
      add(found);
      return;
    }
    for (PastSearch search : searches) {
      if (found.tag().instance().isBefore(search.end())) {
        search.hold(found);
        return;
      }
    }
  }

  private void add(Found found) {
    InstanceId firstWithout = leftOut.get(found.node());
    if (firstWithout != null && !found.tag().instance().isBefore(firstWithout)) {
      return;
    }
    if (tags.isEmpty() || !tags.getLast().equals(found.tag())) {
      tags.add(found.tag());
    }
    matches.add(tags.size() - 1, found.node(), found.epoch(), found.value(), found.report());
    weight.add(found.report());
    if (found.satisfied() != null && satisfied.size() < MOST_SATISFIED) {
      satisfied.add(found);
    }
  }

  void noteLookedUp(int node, long epoch) {
    lookedUp[Arrays.binarySearch(nodes, node)] = epoch;
  }

  /** Notes that it has been offered all of a node's matches through an epoch. */
  void advance(int node, long epoch, List<Gap> newGaps) {
    noteLookedUp(node, epoch);
    through[Arrays.binarySearch(nodes, node)] = epoch;
    gaps.addAll(newGaps);
    hasMoved = true;
  }

  /** Sends an answer if one is due, and returns when the next is. */
  long answer(long nowMs) {
    if (hasMoved) {
      answerAtMs = Math.min(answerAtMs, nowMs + SILENCE_WAIT_MS);
      if (nowMs >= answerAtMs
          || matches.size() + gaps.size() > 0
          || Arrays.stream(through).allMatch(epoch -> epoch > told.least())) {
        send(Cursor.NO_MARK, 0);
      }
    }
    return answerAtMs;
  }

  void addBatch(Stored batch) {
    stored.add(batch);
  }

  /** Keeps a busy key's past from filling the heap. One instance's is never divided. */
  void limitSearches() {
    if (searches.stream().mapToLong(PastSearch::found).sum() > (long) MOST_PIECES_SEARCHED * piece
        && searches.getFirst().first().next().isBefore(searches.getLast().end())) {
      rowsAtOnce = Math.ceilDiv(rowsSearched(), 4);
      putSearchesBack();
    }
  }

  private void putSearchesBack() {
    while (!searches.isEmpty()) {
      searches.getLast().cancel();
      stored.addFirst(searches.removeLast().stored());
    }
  }

  private int rowsSearched() {
    return searches.stream().mapToInt(PastSearch::size).sum();
  }

  /** A cursor can end only between two instances. */
  private Stored takeRowsToSearch() {
    Stored all = stored.remove();
    int cut = all.first + Math.min(all.end - all.first, rowsAtOnce - rowsSearched());
    while (cut < all.end && all.instanceAt(cut).equals(all.instanceAt(cut - 1))) {
      cut++;
    }
    if (cut < all.end) {
      stored.addFirst(all.part(cut, all.end));
    }
    return all.part(all.first, cut);
  }

  /** Brings stored batches up to the cursor, in order. */
  void include(long nowMs) {

    searches.forEach(search -> search.advance(nowMs));
    List<Integer> absent = searches.isEmpty() ? List.of() : searches.getFirst().absent(nowMs);
    for (int member : absent) {
      leftOut.put(member, searches.getFirst().first());
      tell(new Lasting.LeftOut(member));
    }
    if (!absent.isEmpty()) {
      awaitTheLeftOut();
    }
    while (hasCredit()) {
      if (!searches.isEmpty()
          && searches.getFirst().advance(nowMs)
          && Frontier.of(nodes, through).covers(searches.getFirst().upTo(), nodes)) {
        PastSearch search = searches.remove();
        search.forEach(this::add);
        gaps.addAll(search.gaps());
        search.cancel();
        end = search.end();
        send(search.mark(), search.size());
        long fitting =
            (long) search.size() * MOST_PIECES_SEARCHED * piece / (2 * search.found() + 1);
        rowsAtOnce = Math.clamp(Math.min(2L * rowsAtOnce, fitting), 1, Integer.MAX_VALUE);
      } else if (!stored.isEmpty() && rowsSearched() < Math.min(rowsAtOnce, MOST_ROWS_SEARCHED)) {
        searches.add(
            new PastSearch(
                context,
                takeRowsToSearch(),
                nodes,
                Frontier.of(nodes, lookedUp),
                leftOut.keySet()));
      } else {
        return;
      }
    }
  }

  /** Gives the keys of the rows that the owner will never need again. */
  void noteSaved(Lasting.Saved saved, Consumer<byte[]> needless) {
    while (!satisfied.isEmpty()
        && satisfied.getFirst().tag().instance().isBefore(saved.end())
        && satisfied.getFirst().epoch() <= saved.through().at(satisfied.getFirst().node())) {
      needless.accept(requireNonNull(satisfied.remove().satisfied()));
    }
  }

  void noteTaken(int taken) {
    untakenWeight -= taken;
  }

  private void awaitTheLeftOut() {
    int members = leftOut.size();
    if (members > 0) {
      rollCalls.call(
          leftOut.keySet(),
          RollCalls.NO_LIMIT,
          _ -> {
            if (!isCancelled && leftOut.size() == members) {
              tell(new Lasting.Back());
            }
          });
    }
  }

  void cancel() {
    isCancelled = true;
    searches.forEach(PastSearch::cancel);
  }

  boolean hasCredit() {
    return untakenWeight < MOST_PIECES_UNTAKEN * piece;
  }

  private void send(long mark, int included) {
    told = Frontier.of(nodes, through);
    var answers = new Answers(matches, List.copyOf(gaps), Coverage.of(told.most()));
    tell(new Lasting.News(mark, included, told, answers, List.copyOf(tags)));
    untakenWeight += 1 + weight.rows();
    hasMoved = false;
    answerAtMs = Long.MAX_VALUE;
    matches = new Matches();
    weight = new Weight();
    tags.clear();
    gaps.clear();
  }
}
