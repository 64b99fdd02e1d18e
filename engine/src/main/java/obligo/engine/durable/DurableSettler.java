package obligo.engine.durable;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import obligo.engine.durable.keeper.Keeper;
import obligo.engine.durable.keeper.Keepers;
import obligo.engine.durable.owner.AskedSource;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.Source;
import obligo.engine.durable.rows.Weight;
import obligo.engine.durable.settler.Feed;
import obligo.engine.durable.settler.ObligationTable;
import obligo.engine.durable.settler.RollCalls;
import obligo.engine.durable.settler.StoredObligation;
import obligo.engine.durable.settler.StoredQuestions;
import obligo.engine.durable.settler.Visits;
import obligo.engine.settler.JournalReader;
import obligo.engine.settler.LastingStates;
import obligo.engine.settler.StateChanges;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import obligo.protocol.Lasting;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/**
 * Keeps lasting obligations, and answers them from each new epoch of the journal. {@link Keepers}
 * answer those about large groups.
 */
final class DurableSettler {

  /** A member that has not said how far it is by then is followed from its first epoch. */
  private static final int ROLL_CALL_MS = 1_000;

  /** A change of the table, which may have to wait for room or for a version of the rules. */
  private record Request(Feed feed, Obligations batch, Runnable change) {}

  /** An owner, and its number for the {@link Source}. */
  private record Caller(int owner, int source) {}

  /** An epoch that is being joined. Its feeds neither answer nor include a batch meanwhile. */
  private record Unfinished(Batch epochs, Map<Integer, Feed> feeds, Visits visits) {}

  private final DurableContext context;

  private final LastingStates states;
  private final JournalReader journal;
  private final StoredQuestions questions;
  private final ObligationTable table;
  private final Keepers keepers;
  private final RollCalls rollCalls;

  /** Those who wait for a roll call, each with what it has sent. */
  private final Map<Caller, Lasting.Resume> resuming = new HashMap<>();

  private final SplittableRandom marks;
  private final Map<Caller, Feed> feeds = new LinkedHashMap<>();
  private final Deque<Request> requests = new ArrayDeque<>();
  private final Deque<Unfinished> unfinished = new ArrayDeque<>();
  private boolean isLeft;
  private long rowsSinceTheCut;
  private long workDone;

  DurableSettler(DurableContext context, LastingStates states, long nonce) {
    this.states = states;
    this.context = context;

    journal = new JournalReader(context.journal());
    questions = new StoredQuestions(context.tables(), context.plans());
    table = new ObligationTable(context, questions);
    keepers = new Keepers(context, table, questions);
    rollCalls = new RollCalls(context);
    marks = new SplittableRandom(nonce);
    if (questions.retireTheUnknown()) {
      table.owners().forEach(this::renew); // They will all ask again, by the keys of this release.
    }
  }

  void receive(int owner, int source, Lasting.ToSettler frame) {
    var caller = new Caller(owner, source);
    switch (frame) {
      case Lasting.Resume(var cursor, var share) -> resume(caller, cursor, share);
      case Lasting.Keep keep -> {
        Feed feed = feedOf(caller);
        requests.add(new Request(feed, keep.obligations(), () -> store(feed, keep)));
      }
      case Lasting.Release release -> {
        Feed feed = feedOf(caller);
        requests.add(new Request(feed, release.obligations(), () -> drop(caller, feed, release)));
      }
      case Lasting.Saved saved -> {
        Feed feed = feedOf(caller);
        feed.noteSaved(saved, table::delete);
        table.setAccount(
            feed.account(), table.account(feed.account()).savedThrough(saved.through()));
        if (Keepers.isOfAShare(feed)) {
          keepers.of(feed).load().noteOpen(feed.account(), saved.open());
        }
      }
      case Lasting.Due due -> feedOf(caller).expect(due);
      case Lasting.Mistaken _ -> feedOf(caller).noteMistake();
      case Lasting.Taken(int weight) -> feedOf(caller).noteTaken(weight);
      case Lasting.Rest _ -> {
        var _ = renew(feedOf(caller).account());
        end(caller, /* mayResume= */ false);
        table.sweepAll();
      }
    }
  }

  RollCalls rollCalls() {
    return rollCalls;
  }

  Keepers keepers() {
    return keepers;
  }

  void restarted(int owner) {
    keepers.restarted(owner);
    rollCalls.restarted(owner);
    resuming.keySet().removeIf(caller -> caller.owner() == owner);
    feeds.keySet().stream()
        .filter(caller -> caller.owner() == owner)
        .toList()
        .forEach(caller -> end(caller, /* mayResume= */ true));
  }

  /** Does about so much work on storing, and as much on answering. Returns when to call again. */
  long step(int budget, long nowMs) {
    rollCalls.tick(nowMs);

    long before = workDone;
    isLeft = false;
    store(budget);
    int kept = keepers.step(budget, nowMs);
    if (kept > 0) {
      workDone += kept;
      table.noteEpoch();
    }
    long dueMs = Long.MAX_VALUE;
    if (!feeds.isEmpty()) {
      followJournal(budget);
    }
    for (Feed feed : feeds.values()) {
      if (feed.limitSearches() && Keepers.isOfAShare(feed)) {
        keepers.of(feed).load().noteBusyKey();
      }
      if (!isJoining(feed)) {
        feed.include(nowMs);
        dueMs = Math.min(dueMs, feed.answer(nowMs));
      }
    }
    return isLeft || workDone - before >= budget ? nowMs : dueMs;
  }

  /** Whether an owner may soon have to pause until these rows are saved. */
  boolean holdsUpAnOwner() {
    return rowsSinceTheCut >= AskedSource.MOST_UNANSWERED_ROWS / 4;
  }

  void noteCut() {
    rowsSinceTheCut = 0;
  }

  long workDone() {
    return workDone;
  }

  private Feed feedOf(Caller caller) {
    Feed feed = feeds.get(caller);
    if (feed == null) {
      throw new BadInput("An owner speaks of lasting obligations before it has named its cursor");
    }
    return feed;
  }

  private void end(Caller caller, boolean mayResume) {
    Feed feed = feeds.remove(caller);
    if (feed != null) {
      feed.cancel();
      unfinished.forEach(each -> each.feeds.remove(feed.account()));
      unfinished.removeIf(each -> each.feeds.isEmpty());
      requests.removeIf(request -> request.feed().equals(feed));
      if (Keepers.isOfAShare(feed)) {
        keepers.of(feed).remove(feed, mayResume);
      }
    }
  }

  private void resume(Caller caller, Lasting.Cursor cursor, Lasting.@Nullable Share share) {
    var source = new Source(caller.source(), share);
    int[] nodes = source.nodes();
    if (source.settler() != context.node()
        || nodes.length != cursor.through().nodes()
        || nodes[nodes.length - 1] >= context.layout().capacity()) {
      throw new BadInput("An owner's cursor is about what this node does not answer for");
    }
    end(caller, /* mayResume= */ true);
    int account = share == null ? caller.owner() : keepers.accountOf(caller.owner(), share);
    // One that includes no batch has nothing to lose, and may be far behind.
    if (table.account(account).serves(cursor, nodes)
        && cursor.mark() > table.account(account).firstMark()) {
      begin(caller, source, account, cursor, /* kept= */ true);
      return;
    }
    Consumer<IntToLongFunction> afresh =
        reached -> {
          long[] now =
              Arrays.stream(nodes)
                  .mapToLong(node -> Math.max(cursor.through().at(node), reached.applyAsLong(node)))
                  .toArray();
          var start =
              new Lasting.Cursor(renew(account), InstanceId.firstOf(0), Frontier.of(nodes, now));
          begin(caller, source, account, start, /* kept= */ false);
        };
    if (share == null) {
      afresh.accept(_ -> context.journal().next() - 1);
      return;
    }
    // A feed that began anywhere else would have each member asked once more.
    Keeper keeper = keepers.of(share);
    Optional<IntToLongFunction> followed = keeper.reached();
    if (followed.isPresent() && !keeper.remembersKeys()) {
      afresh.accept(followed.get());
      return;
    }
    var asked = new Lasting.Resume(cursor, share);
    resuming.put(caller, asked);
    rollCalls.call(
        share.members(),
        ROLL_CALL_MS,
        reached -> {
          if (resuming.remove(caller, asked)) {
            afresh.accept(
                keeper.remembersKeys()
                    ? node -> beforeTheFirstRow(asked, reached.applyAsLong(node))
                    : keeper.reached().orElse(reached));
          }
        });
  }

  /**
   * A group that is not divided has few keys. So its keeper begins with those that the first rows
   * have missed, which costs less than to ask about each row.
   */
  private long beforeTheFirstRow(Lasting.Resume asked, long reached) {
    long first =
        Math.max(asked.cursor().end().epoch() - 1, reached - context.durability().recentEpochs());
    return requireNonNull(asked.share()).parts() == 1 ? Math.min(first, reached) : reached;
  }

  private void begin(
      Caller caller, Source source, int account, Lasting.Cursor start, boolean kept) {
    var feed =
        new Feed(
            context,
            rollCalls,
            account,
            source,
            keepers.recentKeysOf(source.share()),
            start,
            frame -> context.sender().accept(source.label(frame), caller.owner()));
    feeds.put(caller, feed);
    if (Keepers.isOfAShare(feed)) {
      keepers.of(feed).add(feed, kept);
    }
    feed.tell(new Lasting.Resumed(kept, start.mark()));
  }

  /** Ends all the rows of an account, and returns its new mark. */
  private long renew(int account) {
    long mark = marks.nextLong(1, Long.MAX_VALUE / 2);
    table.setAccount(account, table.account(account).renewed(mark));
    return mark;
  }

  private void store(int budget) {
    for (long enough = workDone + budget; workDone < enough && context.tables().hasRoom(); ) {
      Request next = requests.peek();
      if (next != null && next.batch().questions().stream().allMatch(questions::isKnown)) {
        requests.remove().change().run();
        workDone += next.batch().size();
      } else {
        int swept = deleteNeedless();
        if (swept == 0) {
          return;
        }
        workDone += swept;
      }
    }
  }

  /** Returns how many rows it has read. */
  private int deleteNeedless() {
    for (Feed feed : feeds.values()) {
      int deleted = feed.takeNeedless(table::delete);
      if (deleted > 0) {
        return deleted;
      }
    }
    return table.sweep();
  }

  /**
   * No cursor includes a batch before it is saved, so a crash here never makes an owner ask again.
   */
  private void store(Feed feed, Lasting.Keep keep) {
    List<byte[]> keys = List.of(table.add(feed.account(), keep.obligations(), keep.tags()));
    if (Keepers.isOfAShare(feed)) {
      keepers.note(feed, keep);
    }
    var stored =
        new Feed.Stored(
            keep,
            keys,
            keep.obligations().questions().stream()
                .map(asked -> questions.query(questions.numberOf(asked)))
                .toList(),
            table.account(feed.account()).mark(),
            0,
            keys.size());
    context
        .tables()
        .whenSaved(
            Keepers.isOfAShare(feed)
                ? () -> keepers.of(feed).addBatch(feed, stored)
                : () -> feed.addBatch(stored));
    rowsSinceTheCut += keys.size();
  }

  private void drop(Caller caller, Feed feed, Lasting.Release release) {
    table.release(feed.account(), release.obligations(), release.tags());
    context
        .tables()
        .whenSaved(
            () -> {
              if (feed.equals(feeds.get(caller))) {
                feed.tell(new Lasting.Released());
              }
            });
  }

  /**
   * Feeds that stand at the same epoch share one reading of the next. Those furthest on go first,
   * so one that has been away holds up no other. The last get as much time, and gather the others
   * on their way, so that many which are behind cost about two readings.
   */
  private void followJournal(int budget) {
    NavigableMap<Long, Map<Integer, Feed>> byEpoch = new TreeMap<>();
    for (Feed feed : feeds.values()) {
      if (!Keepers.isOfAShare(feed)
          && feed.takesEpochs()
          && !isJoining(feed)
          && journal.has(feed.through(context.node()) + 1)) {
        byEpoch
            .computeIfAbsent(feed.through(context.node()) + 1, _ -> new HashMap<>())
            .put(feed.account(), feed);
      }
    }
    NavigableMap<Long, Long> needed = new TreeMap<>();
    byEpoch.keySet().forEach(epoch -> needed.put(epoch, epoch));
    List<Unfinished> ready = unfinished.stream().filter(DurableSettler::canGoOn).toList();
    ready.forEach(each -> needed.merge(each.epochs.epoch(), each.epochs.through(), Math::max));
    if (!needed.isEmpty()) {
      replayStates(needed.firstKey(), needed.firstEntry().getValue(), budget);
    }
    goOn(ready, budget);
    follow(byEpoch, byEpoch::pollLastEntry, budget);
    if (byEpoch.size() > 1) {
      follow(byEpoch, byEpoch::pollFirstEntry, budget);
    }
  }

  /** Gives the next epoch to one set of feeds after another, and joins those that meet. */
  private void follow(
      NavigableMap<Long, Map<Integer, Feed>> byEpoch,
      Supplier<Map.Entry<Long, Map<Integer, Feed>>> chooser,
      int budget) {
    for (long enough = workDone + budget; workDone < enough && !byEpoch.isEmpty(); ) {
      var chosen = chooser.get();
      long next = chosen.getKey();
      Map<Integer, Feed> together = chosen.getValue();
      if (together.isEmpty() || !journal.has(next) || next >= endOfStates(next)) {
        continue;
      }
      Batch epochs = journal.read(next, endOfStates(next) - 1);
      if (finishes(join(epochs, together), budget)) {
        together.values().removeIf(feed -> !feed.takesEpochs());
        byEpoch.computeIfAbsent(epochs.through() + 1, _ -> new HashMap<>()).putAll(together);
      }
    }
  }

  private boolean isJoining(Feed feed) {
    return unfinished.stream().anyMatch(each -> each.feeds.containsKey(feed.account()));
  }

  private static boolean canGoOn(Unfinished rest) {
    return rest.feeds.values().stream().anyMatch(Feed::hasCredit);
  }

  /** One whose states were shed meanwhile waits for their replay. */
  private void goOn(List<Unfinished> ready, int budget) {
    long enough = workDone + budget;
    for (Unfinished rest : ready) {
      if (workDone < enough && endOfStates(rest.epochs.epoch()) > rest.epochs.through()) {
        unfinished.removeIf(each -> each.visits.equals(rest.visits));
        var _ = Feed.leaveBehind(rest.feeds.values());
        isLeft |= finishes(rest, budget);
      }
    }
  }

  /** Sets about making the states of some epochs readable, if the disk lacks them. */
  private void replayStates(long epoch, long through, int budget) {
    if (!questions.states().isEmpty() && states.isShed(epoch)) {
      isLeft = true;
      workDone +=
          states.replay(epoch, through, (long) Weight.EVENTS_A_UNIT * budget)
              / Weight.EVENTS_A_UNIT;
    } else if (feeds.values().stream().noneMatch(this::needsShedStates)) {
      states.endReplay();
    }
  }

  private boolean needsShedStates(Feed feed) {
    return !Keepers.isOfAShare(feed) && states.isShed(feed.through(context.node()) + 1);
  }

  private long endOfStates(long from) {
    return questions.states().isEmpty() ? Epochs.FOREVER + 1 : states.endOfReadable(from);
  }

  private Unfinished join(Batch epochs, Map<Integer, Feed> together) {
    long epoch = epochs.epoch();
    Visits visits =
        table.join(
            epochs.events(),
            (key, asked, witness, positions) -> {
              Feed feed = together.get(asked.owner());
              if (feed != null && asked.from() <= epoch && epoch <= asked.to()) {
                match(asked, witness, questions.ifAny(asked, key), epochs, positions, feed);
              }
            });
    questions.states().forEach(state -> follow(state, epochs, together, visits));
    return new Unfinished(epochs, together, visits);
  }

  /** False if it has used the whole budget, and has left the rest for a later step. */
  private boolean finishes(Unfinished rest, int budget) {
    workDone += rest.visits.advance(budget);
    if (!rest.visits.areOver()) {
      unfinished.add(rest);
      return false;
    }
    Batch epochs = rest.epochs;
    List<Gap> gaps =
        epochs.end() == Batch.End.SEAL
            ? List.of()
            : List.of(new Gap(context.node(), epochs.epoch(), epochs.through()));
    rest.feeds.values().forEach(feed -> feed.advance(context.node(), epochs.through(), gaps));
    table.noteEpoch();
    workDone += 1L + epochs.events().size() / Weight.EVENTS_A_UNIT;
    return true;
  }

  /**
   * A row is told every value from when its feed includes it, even before its window begins. A gap
   * sets all keys at once, and so does the restatement that follows it.
   */
  private void follow(
      Query.States state, Batch epochs, Map<Integer, Feed> together, Visits visits) {
    StateChanges changes = states.changesOf(state.state());
    ObligationTable.KeyVisitor tell =
        (_, asked, high, low) -> {
          Feed feed = together.get(asked.owner());
          if (feed != null && epochs.epoch() <= asked.to()) {

            changes.read(
                high,
                low,
                epochs.epoch(),
                Math.min(asked.to(), epochs.through()),
                (epoch, value) ->
                    feed.offer(
                        new Feed.Found(
                            asked.tag(),
                            context.node(),
                            epoch,
                            value,
                            Values.NONE,
                            Matches.NO_WITNESS,
                            null)));
          }
        };
    // The owner may hold values from a journal that has since been lost. Here those keys were
    // unknown before, so a gap is no change.
    boolean isAFirstGap =
        epochs.end() != Batch.End.SEAL && !together.values().stream().allMatch(Feed::hasHadAGap);
    if (isAFirstGap
        || !changes.keysSetIn(
            epochs.epoch(),
            epochs.through(),
            (high, low) -> table.visit(state, high, low, visits, tell))) {
      table.visitAll(state, visits, tell);
    }
  }

  /** Gives the feed those of the events that pass the filter. */
  private void match(
      StoredObligation asked,
      long witness,
      byte @Nullable [] satisfied,
      Batch epoch,
      IntList positions,
      Feed feed) {
    var query = (Query.Events) questions.query(asked.question());
    Values arguments = table.argumentsOf(asked);
    int count = 0;
    for (int position : positions) {
      Event event = epoch.events().get(position);
      if (query.matches(event, context.node(), epoch.epoch(), position, arguments)) {
        count++;
        if (query.reportsEvents()) {
          feed.offer(
              new Feed.Found(
                  asked.tag(),
                  context.node(),
                  epoch.epoch(),
                  position,
                  query.report(event),
                  witness,
                  satisfied));
        }
      }
    }
    if (count > 0 && !query.reportsEvents()) {
      feed.offer(
          new Feed.Found(
              asked.tag(), context.node(), epoch.epoch(), count, Values.NONE, witness, satisfied));
    }
  }
}
