package obligo.engine.durable.settler;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.GroupFrontier;
import obligo.engine.durable.rows.Source;
import obligo.engine.durable.rows.Weight;
import obligo.model.Epochs;
import obligo.planner.Query;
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
public final class Feed {
  /** It pauses while the owner has yet to take so many pieces, by their {@link Weight}. */
  private static final int MOST_PIECES_UNTAKEN = 4;

  /** Searches that find more begin again, with fewer rows. */
  private static final int MOST_PIECES_SEARCHED = 8;

  /** The keys of further rows that are satisfied wait on the disk. */
  private static final int MOST_PIECES_SATISFIED = 8;

  /** A search takes a trip or more, so small batches go together, with about so many rows. */
  private static final int MOST_ROWS_SEARCHED = 4096;

  /** The rows from {@code first} up to {@code end} of a saved batch, which the cursor lacks. */
  public record Stored(
      Lasting.Keep batch, List<byte[]> keys, List<Query> queries, long mark, int first, int end) {
    InstanceId instanceAt(int row) {
      return batch.tags().get(row).instance();
    }

    Query queryAt(int row) {
      return queries.get(batch.obligations().question(row));
    }

    Stored part(int from, int to) {
      return new Stored(batch, keys, queries, mark, from, to);
    }
  }

  /**
   * A match.
   *
   * @param witness that of its key, if its row has only a prefix
   * @param satisfied the key of its row, if that needs no other
   */
  @SuppressWarnings("ArrayRecordComponent") // Matches are never compared.
  public record Found(
      Tag tag,
      int node,
      long epoch,
      long value,
      Values report,
      long witness,
      byte @Nullable [] satisfied) {
    /** A match that has no witness of its own is given this one. */
    public static void forEachIn(
        Matches all, Tag tag, long witness, byte @Nullable [] satisfied, Consumer<Found> taker) {
      for (int at = 0; at < all.size(); at++) {
        taker.accept(
            new Found(
                tag,
                all.node(at),
                all.epoch(at),
                all.value(at),
                all.report(at),
                all.witness(at) == Matches.NO_WITNESS ? witness : all.witness(at),
                satisfied));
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

  /** About the first instance that the cursor lacks. */
  private final ToldPast toldPast = new ToldPast();

  private final SatisfiedRows satisfied;
  private final NewsSchedule schedule;

  /** Those of its share, if it has one. */
  private final @Nullable RecentKeys recentKeys;

  /** For each node, rows have been looked up through this epoch, so a new row comes too late. */
  private final long[] lookedUp;

  /** For each node, no row of the account has had a match or a gap since this epoch. */
  private final long[] silentAfter;

  /** The members that know no key of any state in the epoch that was last looked up. */
  private final BitSet knowingNoState = new BitSet(0);

  /** As in the {@link Cursor}. */
  private final Map<Integer, InstanceId> leftOut;

  private final RollCalls rollCalls;
  private boolean isCancelled;
  private boolean hasHadAGap;
  private InstanceId end;
  private long firstOfPrefixes = Epochs.FOREVER;
  private boolean needsWholeKeys;
  private int untakenWeight;
  private int rowsAtOnce = Integer.MAX_VALUE;
  private Matches matches = new Matches();
  private Weight weight = new Weight();
  private final List<Tag> tags = new ArrayList<>();
  private final LongList witnesses = new LongArrayList();
  private final List<Gap> gaps = new ArrayList<>();

  public Feed(
      DurableContext context,
      RollCalls rollCalls,
      int account,
      Source source,
      @Nullable RecentKeys recentKeys,
      Cursor start,
      Consumer<Lasting> toOwner) {
    this.context = context;
    this.account = account;
    piece = context.durability().weightOfAPiece();
    satisfied = new SatisfiedRows(context.durability().scratch(), MOST_PIECES_SATISFIED * piece);
    nodes = source.nodes();
    this.recentKeys = recentKeys;
    this.toOwner = toOwner;
    end = start.end();
    schedule = new NewsSchedule(source, start.through(), context);
    lookedUp = Arrays.stream(nodes).mapToLong(start.through()::at).toArray();
    silentAfter = lookedUp.clone();
    this.rollCalls = rollCalls;
    leftOut = new TreeMap<>(start.leftOut());
    awaitTheLeftOut();
  }

  /** The number of its {@link Account}, which its rows name as their owner. */
  public int account() {
    return account;
  }

  public long through(int node) {
    return schedule.through(node);
  }

  public boolean takesEpochs() {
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
  public static List<Feed> leaveBehind(Collection<Feed> together) {
    List<Feed> paused = together.stream().filter(feed -> !feed.hasCredit()).toList();
    for (Feed feed : paused) {
      together.remove(feed);
      feed.send(Cursor.NO_MARK, 0);
      feed.putSearchesBack();
    }
    return paused;
  }

  public void tell(Lasting frame) {
    toOwner.accept(frame);
  }

  /** Takes a match of a new epoch. A row whose search has yet to begin will find it then. */
  public void offer(Found found) {
    noteFact(found.node(), found.epoch());
    if (isCancelled) {
      return;
    } else if (found.tag().instance().isBefore(end)) {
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

  private void noteFact(int node, long epoch) {
    int at = Arrays.binarySearch(nodes, node);
    silentAfter[at] = Math.max(silentAfter[at], epoch);
  }

  /**
   * Passes over the epochs in which the account's last feed has found nothing. It is an error
   * unless this one is new, and goes on from a cursor that the store has kept.
   */
  public void skipSilence(Feed last) {
    for (int at = 0; at < nodes.length; at++) {
      long reached = last.through(nodes[at]);
      if (last.silentAfter[at] <= lookedUp[at] && lookedUp[at] < reached) {
        advance(nodes[at], reached, List.of());
      }
    }
  }

  private void add(Found found) {
    noteFact(found.node(), found.epoch());
    InstanceId firstWithout = leftOut.get(found.node());
    if (firstWithout != null && !found.tag().instance().isBefore(firstWithout)) {
      return;
    }
    if (tags.isEmpty()
        || !tags.getLast().equals(found.tag())
        || witnesses.getLong(tags.size() - 1) != found.witness()) {
      tags.add(found.tag());
      witnesses.add(found.witness());
    }
    schedule.noteMatch(found.node(), found.epoch());
    matches.add(tags.size() - 1, found.node(), found.epoch(), found.value(), found.report());
    weight.add(found.report());
    if (found.satisfied() != null) {
      satisfied.add(found.satisfied(), found.tag().instance(), found.node(), found.epoch());
    }
  }

  public void noteLookedUp(int node, long epoch) {
    int at = Arrays.binarySearch(nodes, node);
    if (lookedUp[at] != epoch) {
      lookedUp[at] = epoch;
      knowingNoState.clear(node);
    }
  }

  /** Notes that no key of any state is known in the epoch that was last looked up at a member. */
  public void noteUnknownStates(int member) {
    knowingNoState.set(member);
  }

  /** Whether it has gone through a gap, apart from those that its searches have found. */
  public boolean hasHadAGap() {
    return hasHadAGap;
  }

  /** Notes that it has been offered all of a node's matches through an epoch. */
  public void advance(int node, long epoch, List<Gap> newGaps) {
    noteLookedUp(node, epoch);
    schedule.advance(node, epoch);
    addGaps(newGaps);
    hasHadAGap |= !newGaps.isEmpty();
  }

  private void addGaps(List<Gap> found) {
    for (Gap gap : found) {
      noteFact(gap.node(), gap.to());
      if (!isCancelled) {
        gaps.add(gap);
      }
    }
  }

  public void expect(Lasting.Due due) {
    schedule.expect(due);
  }

  /** Sends an answer if one is due, and returns when the next is. */
  public long answer(long nowMs) {
    long dueMs = schedule.dueMs(matches.size() > 0, !gaps.isEmpty(), nowMs);
    if (dueMs > nowMs) {
      return dueMs;
    }
    send(Cursor.NO_MARK, 0);
    schedule.rest(nowMs);
    return schedule.dueMs(/* hasMatches= */ false, /* hasGaps= */ false, nowMs);
  }

  public void addBatch(Stored batch) {
    if (!isCancelled) {
      stored.add(batch);
    }
  }

  /**
   * Keeps a busy key's past from filling the heap. One instance's is divided by epochs instead: see
   * {@link ToldPast}. Returns whether it had to.
   */
  public boolean limitSearches() {
    if (haveSearchesFoundTooMuch() && !searchesOneInstance()) {
      // A search takes the rest of its last instance along, and so may be larger than was allowed.
      rowsAtOnce = Math.ceilDiv(Math.min(rowsAtOnce, rowsSearched()), 4);
      putSearchesBack();
      return true;
    }
    return false;
  }

  private boolean haveSearchesFoundTooMuch() {
    return searches.stream().mapToLong(PastSearch::found).sum()
        > (long) MOST_PIECES_SEARCHED * piece;
  }

  private boolean searchesOneInstance() {
    return !searches.getFirst().first().next().isBefore(searches.getLast().end());
  }

  /**
   * The rest is searched for once the owner has taken these. A search that is over goes whole,
   * since the next would have further epochs to search, and might never catch up with a busy key.
   */
  private void tellASpanOfThePast(long nowMs) {
    if (haveSearchesFoundTooMuch()
        && searchesOneInstance()
        && !searches.getFirst().advance(nowMs)
        && searches.getFirst().giveFirstSpan(piece, this::add)) {
      send(Cursor.NO_MARK, 0);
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
  public void include(long nowMs) {

    searches.forEach(search -> search.advance(nowMs));
    List<Integer> absent =
        searches.isEmpty() ? List.of() : searches.getFirst().absent(nowMs, this::through);
    for (int member : absent) {
      leftOut.put(member, searches.getFirst().first());
      tell(new Lasting.LeftOut(member));
    }
    if (!absent.isEmpty()) {
      awaitTheLeftOut();
    }
    tellASpanOfThePast(nowMs);
    while (hasCredit()) {
      if (!searches.isEmpty()
          && searches.getFirst().advance(nowMs)
          && searches.getFirst().isReachedBy(this::through)) {
        PastSearch search = searches.remove();
        search.forEach(this::add);
        addGaps(covered(search.gaps()));
        search.cancel();
        toldPast.clear();
        end = search.end();
        send(search.mark(), search.size());
        offerToTakePrefixes();
        long fitting =
            (long) search.size() * MOST_PIECES_SEARCHED * piece / (2 * search.found() + 1);
        rowsAtOnce = Math.clamp(Math.min(2L * rowsAtOnce, fitting), 1, Integer.MAX_VALUE);
      } else if (!stored.isEmpty()
          && !needsWholeKeys
          && rowsSearched() < Math.min(rowsAtOnce, MOST_ROWS_SEARCHED)) {
        beginSearch(takeRowsToSearch());
      } else {
        return;
      }
    }
  }

  /**
   * Hubs may know of gaps that it has yet to reach. An owner that heard of one early would not
   * review its rows when the cursor got there.
   */
  private List<Gap> covered(List<Gap> found) {
    long[] reached = Arrays.stream(nodes).mapToLong(this::through).toArray();
    return GroupFrontier.covered(found, Frontier.of(nodes, reached));
  }

  private void beginSearch(Stored rows) {
    Frontier upTo = Frontier.of(nodes, lookedUp);
    SoughtKeys sought =
        recentKeys == null
            ? SoughtKeys.atANode(rows, context.durability())
            : SoughtKeys.atAShare(rows, recentKeys, membersIn(), upTo);
    if (sought == null) {
      needsWholeKeys = true;
      tell(new Lasting.NeedsWholeKeys());
    } else {
      searches.add(new PastSearch(context, rows, sought, nodes, upTo, leftOut.keySet(), toldPast));
      searches.getLast().endWithUnknownStatesAt(knowingNoState.stream().toArray());
    }
  }

  private void offerToTakePrefixes() {
    long first = recentKeys == null ? 0 : recentKeys.firstPromised(membersIn());
    if (first != firstOfPrefixes) {
      firstOfPrefixes = first;
      tell(new Lasting.TakesPrefixes(first));
    }
  }

  private List<Integer> membersIn() {
    return Arrays.stream(nodes).boxed().filter(node -> !leftOut.containsKey(node)).toList();
  }

  /** The rows stay until their next matches, or the ends of their windows. */
  public void noteMistake() {
    satisfied.clear();
  }

  /** Gives the keys of the rows that the owner will never need again. */
  public void noteSaved(Lasting.Saved saved, Consumer<byte[]> needless) {
    satisfied.noteSaved(saved, needless);
  }

  /** Gives some more of them, if there were very many. Returns how many. */
  public int takeNeedless(Consumer<byte[]> needless) {
    return satisfied.takePage(needless);
  }

  public void noteTaken(int taken) {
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

  /** It tells nothing more, but may go on taking epochs for the sake of {@link #skipSilence}. */
  public void cancel() {
    isCancelled = true;
    satisfied.clear();
    searches.forEach(PastSearch::cancel);
    searches.clear();
    stored.clear();
  }

  public boolean hasCredit() {
    return untakenWeight < MOST_PIECES_UNTAKEN * piece;
  }

  private void send(long mark, int included) {
    // An owner reviews its instances once for a gap, so the cursor must cover that.
    Frontier told = schedule.tell(/* isExact= */ !gaps.isEmpty());
    var answers = new Answers(matches, List.copyOf(gaps), Coverage.of(told.most()));
    tell(
        new Lasting.News(
            mark, included, told, answers, List.copyOf(tags), new LongArrayList(witnesses)));
    untakenWeight += 1 + weight.rows();

    matches = new Matches();
    weight = new Weight();
    tags.clear();
    witnesses.clear();
    gaps.clear();
  }
}
