package obligo.engine.durable;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import obligo.engine.settler.JournalReader;
import obligo.engine.settler.StateChanges;
import obligo.language.State;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.protocol.Answerer;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import obligo.protocol.KeyDigest;
import obligo.protocol.Lasting;
import obligo.protocol.Obligations;

/** Keeps lasting obligations, and answers them from each new epoch of the journal. */
final class DurableSettler {
  /** To pass so many events through the filter costs about as much as to read one row. */
  static final int EVENTS_A_UNIT = 16;

  /** A change of the table, which may have to wait for room or for a version of the rules. */
  private record Request(int owner, Obligations batch, Runnable change) {}

  private final DurableContext context;
  private final Answerer settler;
  private final Function<State, StateChanges> states;
  private final JournalReader journal;
  private final StoredQuestions questions;
  private final ObligationTable table;
  private final SplittableRandom marks;
  private final Map<Integer, Feed> feeds = new TreeMap<>();
  private final Deque<Request> requests = new ArrayDeque<>();
  private long workDone;

  /** The ordinary {@code settler} searches the past, and keeps the states. */
  DurableSettler(
      DurableContext context, Answerer settler, Function<State, StateChanges> states, long nonce) {
    this.states = states;
    this.context = context;
    this.settler = settler;
    journal = new JournalReader(context.journal());
    questions = new StoredQuestions(context.tables(), context.plans());
    var digest = new KeyDigest(context.plans().cache().digestSecret());
    table = new ObligationTable(context.tables(), questions, digest);
    marks = new SplittableRandom(nonce);
  }

  void receive(int owner, Lasting.ToSettler frame) {
    switch (frame) {
      case Lasting.Resume(var cursor) -> resume(owner, cursor);
      case Lasting.Keep keep -> {
        Feed feed = feedOf(owner);
        requests.add(new Request(owner, keep.obligations(), () -> store(owner, feed, keep)));
      }
      case Lasting.Release release -> {
        Feed feed = feedOf(owner);
        requests.add(new Request(owner, release.obligations(), () -> drop(owner, feed, release)));
      }
      case Lasting.Saved(long through) -> {
        feedOf(owner).noteSaved(through, table::delete);
        table.setAccount(owner, table.account(owner).savedThrough(through));
      }
    }
  }

  void restarted(int owner) {
    Feed lost = feeds.remove(owner);
    if (lost != null) {
      lost.cancel();
      requests.removeIf(request -> request.owner() == owner);
    }
  }

  /** Does about so much work on storing, and as much on answering. True if any may be left. */
  boolean step(int budget) {
    if (feeds.isEmpty() || !questions.areAllKnown()) {
      return false;
    }
    long before = workDone;
    store(budget);
    boolean searches = false;
    for (Feed feed : feeds.values()) {
      searches |= feed.include(settler);
    }
    followJournal(budget);
    feeds.values().forEach(Feed::answer);
    return searches || workDone - before >= budget;
  }

  long workDone() {
    return workDone;
  }

  private Feed feedOf(int owner) {
    Feed feed = feeds.get(owner);
    if (feed == null) {
      throw new BadInput("An owner speaks of lasting obligations before it has named its cursor");
    }
    return feed;
  }

  private void resume(int owner, Lasting.Cursor cursor) {
    restarted(owner);
    boolean kept = table.account(owner).serves(cursor);
    Lasting.Cursor start = kept ? cursor : beginAfresh(owner, cursor.through());
    feeds.put(
        owner,
        new Feed(
            context.node(),
            start.end(),
            start.through(),
            frame -> context.sender().accept(frame, owner)));
    context.sender().accept(new Lasting.Resumed(kept, start.mark()), owner);
  }

  private Lasting.Cursor beginAfresh(int owner, long answeredThrough) {
    long mark = marks.nextLong(1, Long.MAX_VALUE / 2);
    table.setAccount(owner, new Account(table.account(owner).generation() + 1, mark, mark, -1));
    return new Lasting.Cursor(
        mark, InstanceId.firstOf(0), Math.max(answeredThrough, context.journal().next() - 1));
  }

  private void store(int budget) {
    for (long enough = workDone + budget; workDone < enough && context.tables().hasRoom(); ) {
      Request next = requests.peek();
      if (next != null && next.batch().questions().stream().allMatch(questions::isKnown)) {
        requests.remove().change().run();
        workDone += next.batch().size();
      } else {
        int swept = table.sweep();
        if (swept == 0) {
          return;
        }
        workDone += swept;
      }
    }
  }

  /**
   * No cursor includes a batch before it is saved, so a crash here never makes an owner ask again.
   */
  private void store(int owner, Feed feed, Lasting.Keep keep) {
    List<byte[]> keys = List.of(table.add(owner, keep.obligations(), keep.tags()));
    var stored =
        new Feed.Stored(keep, keys, aboutStates(keep.obligations()), table.account(owner).mark());
    context.tables().whenSaved(() -> feed.add(stored));
  }

  private void drop(int owner, Feed feed, Lasting.Release release) {
    table.release(owner, release.obligations(), release.tags());
    context
        .tables()
        .whenSaved(
            () -> {
              if (feed.equals(feeds.get(owner))) {
                context.sender().accept(new Lasting.Released(), owner);
              }
            });
  }

  /**
   * Feeds that stand at the same epoch share one reading of the next. Those furthest on go first,
   * so one that has been away holds up no other.
   */
  private void followJournal(int budget) {
    NavigableMap<Long, Map<Integer, Feed>> byEpoch = new TreeMap<>();
    feeds.forEach(
        (owner, feed) -> {
          if (feed.takesEpochs() && journal.has(feed.through() + 1)) {
            byEpoch.computeIfAbsent(feed.through() + 1, _ -> new HashMap<>()).put(owner, feed);
          }
        });
    long end =
        questions.states().stream()
            .mapToLong(query -> states.apply(query.state()).next())
            .reduce(Epochs.FOREVER + 1, Math::min);
    long enough = workDone + budget;
    byEpoch
        .descendingMap()
        .forEach(
            (first, together) -> {
              for (long next = first;
                  workDone < enough && !together.isEmpty() && journal.has(next) && next < end; ) {
                Batch epochs = journal.read(next, end - 1);
                follow(epochs, together);
                together.values().removeIf(feed -> !feed.takesEpochs());
                next = epochs.through() + 1;
              }
            });
  }

  private void follow(Batch epochs, Map<Integer, Feed> together) {
    long epoch = epochs.epoch();
    int rows =
        table.join(
            epochs.events(),
            (key, asked, positions) -> {
              Feed feed = together.get(asked.owner());
              if (feed != null
                  && feed.includes(asked.tag().instance())
                  && asked.from() <= epoch
                  && epoch <= asked.to()
                  && match(asked, epochs, positions, feed)
                  && questions.need(asked.question()) == Need.ANY) {
                feed.addSatisfied(key);
              }
            });
    for (Query.States state : questions.states()) {
      follow(state, epochs, together);
    }
    List<Gap> gaps =
        epochs.end() == Batch.End.SEAL
            ? List.of()
            : List.of(new Gap(context.node(), epoch, epochs.through()));
    together.values().forEach(feed -> feed.advance(epochs.through(), gaps));
    workDone += 1L + rows + epochs.events().size() / EVENTS_A_UNIT;
  }

  /**
   * A row is told every value from when its feed includes it, even before its window begins. A gap
   * or a restating sets all keys at once.
   */
  private void follow(Query.States state, Batch epochs, Map<Integer, Feed> together) {
    StateChanges changes = states.apply(state.state());
    ObligationTable.StateVisitor tell =
        (asked, high, low) -> {
          Feed feed = together.get(asked.owner());
          if (feed != null
              && feed.includes(asked.tag().instance())
              && epochs.epoch() <= asked.to()) {
            changes.read(
                high,
                low,
                epochs.epoch(),
                Math.min(asked.to(), epochs.through()),
                (epoch, value) -> feed.addMatch(asked.tag(), epoch, value, Values.NONE));
          }
        };
    if (!changes.keysSetIn(
        epochs.epoch(),
        epochs.through(),
        (high, low) -> workDone += table.visit(state, high, low, tell))) {
      workDone += table.visitAll(state, tell);
    }
  }

  private IntPredicate aboutStates(Obligations batch) {
    var numbers = new BitSet();
    for (int i = 0; i < batch.questions().size(); i++) {
      int number = questions.numberOf(batch.questions().get(i));
      numbers.set(i, questions.query(number) instanceof Query.States);
    }
    return row -> numbers.get(batch.question(row));
  }

  /** Gives the feed those of the events that pass the filter, and says whether any does. */
  private boolean match(StoredObligation asked, Batch epoch, IntList positions, Feed feed) {
    var query = (Query.Events) questions.query(asked.question());
    Values arguments = table.argumentsOf(asked);
    int count = 0;
    for (int position : positions) {
      Event event = epoch.events().get(position);
      if (query.matches(event, context.node(), epoch.epoch(), position, arguments)) {
        count++;
        if (query.reportsEvents()) {
          feed.addMatch(asked.tag(), epoch.epoch(), position, query.report(event));
        }
      }
    }
    if (count > 0 && !query.reportsEvents()) {
      feed.addMatch(asked.tag(), epoch.epoch(), count, Values.NONE);
    }
    return count > 0;
  }
}
