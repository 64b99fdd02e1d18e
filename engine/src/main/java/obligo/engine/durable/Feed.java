package obligo.engine.durable;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import obligo.planner.Need;
import obligo.planner.Values;
import obligo.protocol.Answerer;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import obligo.protocol.Lasting;
import obligo.protocol.Lasting.Tag;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/** A settler's answers to one owner in one session. It is the settler's side of the cursor. */
final class Feed {
  /** It pauses while the owner has yet to save so many answers and matches. */
  static final int MOST_UNSAVED = 1 << 16;

  /** A batch that the store has saved, and that the cursor does not include yet. */
  record Stored(Lasting.Keep batch, List<byte[]> keys, IntPredicate isAboutAState, long mark) {}

  /** An answer, with the rows that need no more matches once the owner has saved it. */
  private record Unsaved(long through, int weight, List<byte[]> satisfied) {}

  private final int node;
  private final Consumer<Lasting> toOwner;
  private final Deque<Stored> stored = new ArrayDeque<>();
  private final Deque<Unsaved> unsaved = new ArrayDeque<>();
  private @Nullable PastSearch search;
  private InstanceId end;
  private long through;
  private long toldThrough;
  private int unsavedWeight;

  private Matches matches = new Matches();
  private Weight weight = new Weight();
  private final List<Tag> tags = new ArrayList<>();
  private final List<Gap> gaps = new ArrayList<>();
  private final List<byte[]> satisfied = new ArrayList<>();

  Feed(int node, InstanceId end, long through, Consumer<Lasting> toOwner) {
    this.node = node;
    this.end = end;
    this.through = through;
    this.toOwner = toOwner;
    toldThrough = through;
  }

  long through() {
    return through;
  }

  boolean takesEpochs() {
    return search == null && hasCredit();
  }

  boolean includes(InstanceId instance) {
    return instance.isBefore(end);
  }

  void addMatch(Tag tag, long epoch, long value, Values report) {
    if (tags.isEmpty() || !tags.getLast().equals(tag)) {
      tags.add(tag);
    }
    matches.add(tags.size() - 1, node, epoch, value, report);
    weight.add(report);
  }

  void addSatisfied(byte[] key) {
    satisfied.add(key);
  }

  /** Notes that it has been given all matches through an epoch. */
  void advance(long epoch, List<Gap> newGaps) {
    through = epoch;
    gaps.addAll(newGaps);
  }

  void answer() {
    if (through > toldThrough) {
      send(Lasting.Cursor.NO_MARK);
    }
  }

  void add(Stored batch) {
    stored.add(batch);
  }

  /** Brings stored batches up to the cursor, one by one. True if it gave the settler work. */
  boolean include(Answerer settler) {
    while (!stored.isEmpty() && hasCredit()) {
      if (search == null) {
        search = new PastSearch(stored.getFirst(), through, settler);
        return true;
      } else if (!search.isOver()) {
        return false;
      }
      include(stored.remove(), search);
      search = null;
    }
    return false;
  }

  private void include(Stored next, PastSearch past) {
    // The settler takes a state to be off unless it says otherwise, but the owner may know better.
    for (int row = 0; row < next.keys().size() && through >= 0; row++) {
      if (next.isAboutAState().test(row)) {
        addMatch(
            next.batch().tags().get(row),
            PastSearch.from(next, row, through),
            Matches.OFF,
            Values.NONE);
      }
    }
    for (Answers answers : past.answers()) {
      Matches found = answers.matches();
      for (int i = 0; i < found.size(); i++) {
        int row = past.rowOf(found.obligation(i));
        addMatch(next.batch().tags().get(row), found.epoch(i), found.value(i), found.report(i));
        if (next.batch().obligations().need(row) == Need.ANY) {
          addSatisfied(next.keys().get(row));
        }
      }
      gaps.addAll(answers.gaps());
    }
    end = next.batch().tags().getLast().instance().next();
    send(next.mark());
  }

  /** Gives the keys of the rows that the owner will never need again. */
  void noteSaved(long epoch, Consumer<byte[]> needless) {
    while (!unsaved.isEmpty() && unsaved.getFirst().through() <= epoch) {
      unsavedWeight -= unsaved.getFirst().weight();
      unsaved.remove().satisfied().forEach(needless);
    }
  }

  void cancel() {
    if (search != null) {
      search.cancel();
    }
  }

  private boolean hasCredit() {
    return unsavedWeight + weight.rows() < MOST_UNSAVED;
  }

  private void send(long mark) {
    var answers = new Answers(matches, List.copyOf(gaps), Coverage.of(through));
    toOwner.accept(new Lasting.News(mark, answers, List.copyOf(tags)));
    unsaved.add(new Unsaved(through, 1 + weight.rows(), List.copyOf(satisfied)));
    unsavedWeight += unsaved.getLast().weight();
    toldThrough = through;
    matches = new Matches();
    weight = new Weight();
    tags.clear();
    gaps.clear();
    satisfied.clear();
  }
}
