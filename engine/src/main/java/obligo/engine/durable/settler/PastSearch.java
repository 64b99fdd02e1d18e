package obligo.engine.durable.settler;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import obligo.engine.durable.rows.AskedRows;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.Weight;
import obligo.model.Epochs;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import obligo.protocol.Lasting.Tag;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/**
 * Brings a stored batch up to its feed. Ordinary obligations search the epochs that it came too
 * late for. The feed goes on meanwhile, and what it finds for the batch waits here.
 *
 * <p>A group is asked through the hubs. Those need not tell exactly how far a member has come that
 * is closed or out of step, so such a one is asked by itself. If it does not answer then, it is
 * away, and the batch goes on without it. Members are never asked because the hubs are slow.
 */
final class PastSearch {
  private static final int PATIENCE_WITH_HUBS_MS = 700;
  private static final int PATIENCE_WITH_MEMBERS_MS = 1_500;

  /** The nodes that owe an answer, and the {@code Weight} of the matches so far. */
  private record Progress(
      IntList unanswered, boolean isAnyLeftToHubs, boolean haveHubsCaughtUp, long found) {}

  private final DurableContext context;
  private final Feed.Stored stored;
  private final SoughtKeys sought;
  private final int[] nodes;
  private final Frontier upTo;
  private final Set<Integer> leftOut;
  private final ToldPast told;
  private final Leg ofAll;

  /** Every member has fed this epoch. Hubs that have yet to answer so far are only slow. */
  private final long reachedByAll;

  private final Map<Integer, Leg> ofOne = new TreeMap<>();
  private final List<Feed.Found> later = new ArrayList<>();
  private int[] knowingNoState = {};
  private long patientUntilMs = Long.MAX_VALUE;

  /**
   * Null if it must be worked out again. A search is looked at in each step, and few bring answers.
   */
  private @Nullable Progress progress;

  /** {@code leftOut} is the feed's own set, which may grow. */
  PastSearch(
      DurableContext context,
      Feed.Stored stored,
      SoughtKeys sought,
      int[] nodes,
      Frontier upTo,
      Set<Integer> leftOut,
      ToldPast told) {
    this.told = told;
    this.leftOut = leftOut;
    this.context = context;
    this.stored = stored;
    this.sought = sought;
    this.nodes = nodes;
    this.upTo = upTo;
    int[] closed = Arrays.stream(nodes).filter(node -> upTo.at(node) == Epochs.FOREVER).toArray();
    long last = upTo.levels().longStream().filter(epoch -> epoch < Epochs.FOREVER).max().orElse(-1);
    Obligations batch = stored.batch().obligations();
    // The hubs' epoch for the whole group will do for closed members too, if it passes the windows.
    boolean isLeftToHubs =
        2 * closed.length > nodes.length
            || sought.keys().stream().allMatch(key -> batch.to(key.row()) <= last);
    ofAll = new Leg(nodes, isLeftToHubs ? upTo.most() : last);
    if (!isLeftToHubs) {
      Arrays.stream(closed).forEach(this::askAlone);
    }
    reachedByAll =
        Arrays.stream(nodes)
            .filter(node -> !leftOut.contains(node))
            .mapToLong(upTo::at)
            .min()
            .orElse(-1);
  }

  /**
   * A hub may still have the values that these members told it before they lost their journals. The
   * feed goes on from what they say now, and will tell only of changes to that.
   */
  void endWithUnknownStatesAt(int[] members) {
    knowingNoState = members;
  }

  int size() {
    return stored.end() - stored.first();
  }

  Feed.Stored stored() {
    return stored;
  }

  /** The {@code Weight} of the matches that it holds. */
  long found() {
    return held() + progress().found();
  }

  private Progress progress() {
    if (progress == null) {
      IntList unanswered =
          IntArrayList.toList(Arrays.stream(nodes).filter(node -> !isAnsweredBy(node)));
      progress =
          new Progress(
              unanswered,
              unanswered.intStream().anyMatch(node -> !ofOne.containsKey(node)),
              ofAll.asked.areAnsweredByAny(reachedByAll),
              legs().mapToLong(leg -> leg.asked.found()).sum());
    }
    return progress;
  }

  long mark() {
    return stored.mark();
  }

  /** The instance after the batch's last. */
  InstanceId end() {
    return stored.instanceAt(stored.end() - 1).next();
  }

  /** Whether a feed that has all matches through these epochs may include the batch. */
  boolean isReachedBy(IntToLongFunction through) {
    return Arrays.stream(nodes).allMatch(node -> isReachedAt(node, through));
  }

  private boolean isReachedAt(int node, IntToLongFunction through) {
    return leftOut.contains(node) || through.applyAsLong(node) >= upTo.at(node);
  }

  /** Asks whom it must, and returns whether all have answered. */
  boolean advance(long nowMs) {
    if (patientUntilMs == Long.MAX_VALUE && progress().haveHubsCaughtUp()) {
      patientUntilMs = nowMs + PATIENCE_WITH_HUBS_MS;
    }
    if (nowMs >= patientUntilMs && nodes.length > 1 && progress().isAnyLeftToHubs()) {
      progress()
          .unanswered()
          .intStream()
          .filter(node -> !leftOut.contains(node))
          .forEach(this::askAlone);
    }
    return leftOut.containsAll(progress().unanswered());
  }

  /**
   * A member is absent too if it has fed keys, and does not answer the feed's questions about them.
   * None is left out of a batch that is repeated: an owner that has had answers about a member
   * could not tell them from later repeats.
   */
  List<Integer> absent(long nowMs, IntToLongFunction through) {
    return nodes.length == 1
            || stored.batch().isRepeated()
            || nowMs - PATIENCE_WITH_MEMBERS_MS < patientUntilMs
        ? List.of()
        : Arrays.stream(nodes)
            .filter(node -> !isAnsweredBy(node) || !isReachedAt(node, through))
            .boxed()
            .toList();
  }

  InstanceId first() {
    return stored.instanceAt(stored.first());
  }

  private boolean isAnsweredBy(int node) {
    return leftOut.contains(node) || legOf(node).asked.areAnsweredBy(node, upTo.at(node));
  }

  private void askAlone(int node) {
    ofOne.computeIfAbsent(node, _ -> new Leg(new int[] {node}, upTo.at(node)));
  }

  private Leg legOf(int node) {
    return ofOne.getOrDefault(node, ofAll);
  }

  private Stream<Leg> legs() {
    return Stream.concat(Stream.of(ofAll), ofOne.values().stream());
  }

  /** Keeps what the feed has found, unless the search will find it too. */
  void hold(Feed.Found found) {
    if (found.epoch() > upTo.at(found.node())) {
      later.add(found);
    }
  }

  int held() {
    return later.size();
  }

  /** Gives all the batch's matches, once all have answered. */
  void forEach(Consumer<Feed.Found> taker) {
    // A state is off unless an answer says otherwise, but the owner may know better.
    for (int row = stored.first(); row < stored.end() && stored.batch().isRepeated(); row++) {
      for (int node : stored.queryAt(row) instanceof Query.States ? nodes : new int[0]) {
        if (from(row) <= upTo.at(node)) {
          taker.accept(valueOf(row, node, from(row), Matches.OFF));
        }
      }
    }
    forEachSearched(taker);
    for (int row = stored.first(); row < stored.end() && knowingNoState.length > 0; row++) {
      for (int node : stored.queryAt(row) instanceof Query.States ? knowingNoState : new int[0]) {
        if (upTo.at(node) < stored.batch().obligations().to(row)) {
          taker.accept(valueOf(row, node, upTo.at(node), Matches.UNKNOWN));
        }
      }
    }
    later.forEach(taker);
  }

  /**
   * Gives the matches of the first epochs that all have answered for, and notes them as told. It
   * does nothing, and returns false, if they are fewer than so many. Otherwise it must be
   * cancelled.
   */
  boolean giveFirstSpan(int least, Consumer<Feed.Found> taker) {
    Map<Tag, Long> ends = new HashMap<>();
    for (SoughtKeys.Key key : sought.keys()) {
      int row = key.row();
      if (stored.queryAt(row) instanceof Query.Events
          && !stored.batch().obligations().needsAny(row)
          && stored.batch().obligations().prefixBits(row) == 0
          && !stored.batch().takesTotals(row)) {
        ends.put(stored.batch().tags().get(row), answeredByAll(key));
      }
    }
    List<Feed.Found> span = new ArrayList<>();
    forEachSearched(
        found -> {
          if (found.epoch() <= ends.getOrDefault(found.tag(), -1L)) {
            span.add(found);
          }
        });
    var weight = new Weight();
    span.forEach(found -> weight.add(found.report()));
    if (weight.rows() < least) {
      return false;
    }
    span.forEach(taker);
    ends.forEach((tag, epoch) -> told.through.merge(tag, epoch, Math::max));
    told.gaps.addAll(gaps());
    return true;
  }

  private long answeredByAll(SoughtKeys.Key key) {
    long least = Epochs.FOREVER;
    for (int node : nodes) {
      AskedRows.Row asked = legOf(node).rows.get(key);
      long through = asked == null ? Epochs.FOREVER : asked.through().at(node);
      least = leftOut.contains(node) ? least : Math.min(least, Math.min(through, upTo.at(node)));
    }
    return least;
  }

  private void forEachSearched(Consumer<Feed.Found> taker) {
    legs()
        .forEach(
            leg ->
                leg.forEach(
                    found -> {
                      if (found.epoch() <= upTo.at(found.node())
                          && legOf(found.node()).equals(leg)) {
                        taker.accept(found);
                      }
                    }));
  }

  private Feed.Found valueOf(int row, int node, long epoch, int value) {
    Tag tag = stored.batch().tags().get(row);
    return new Feed.Found(tag, node, epoch, value, Values.NONE, Matches.NO_WITNESS, null);
  }

  List<Gap> gaps() {
    return Stream.of(
            told.gaps.stream(),
            sought.gaps().stream(),
            legs().flatMap(leg -> leg.asked.gaps().stream()))
        .flatMap(each -> each)
        .toList();
  }

  void cancel() {
    legs().forEach(leg -> leg.asked.cancel());
  }

  /** A row about a state needs the value as of now, since it will hear only of changes. */
  private long from(int row) {
    long from = stored.batch().obligations().from(row);
    Long through = told.through.isEmpty() ? null : told.through.get(stored.batch().tags().get(row));
    if (through != null) {
      return Math.max(from, Epochs.plus(through, 1));
    }
    return stored.queryAt(row) instanceof Query.States ? Math.clamp(upTo.least(), 0, from) : from;
  }

  /** The batch's rows, as one place is asked them. */
  private final class Leg {
    private final AskedRows asked;
    private final Map<SoughtKeys.Key, AskedRows.Row> rows = new LinkedHashMap<>();

    Leg(int[] place, long last) {
      progress = null;
      asked = new AskedRows(context, place, () -> progress = null);
      Obligations batch = stored.batch().obligations();
      for (SoughtKeys.Key key : sought.keys()) {
        int row = key.row();
        if (from(row) <= Math.min(batch.to(row), last) && from(row) < Epochs.FOREVER) {
          rows.put(
              key,
              asked.add(
                  batch.questions().get(batch.question(row)),
                  key.high(),
                  key.low(),
                  key.prefixBits(),
                  nodes.length == 1 && stored.batch().takesTotals(row),
                  batch.arguments(row),
                  from(row),
                  Math.min(batch.to(row), last)));
        }
      }
      asked.ask(/* isUrgent= */ false);
    }

    void forEach(Consumer<Feed.Found> taker) {
      rows.forEach(
          (key, answered) -> {
            int row = key.row();
            boolean needsOne = stored.batch().obligations().needsAny(row);
            Feed.Found.forEachIn(
                answered.matches(),
                stored.batch().tags().get(row),
                key.witness(),
                needsOne ? stored.keys().get(row) : null,
                taker);
          });
    }
  }
}
