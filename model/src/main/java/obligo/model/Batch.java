package obligo.model;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Consecutive events of one node in one epoch.
 *
 * @param through the last epoch that this batch ends; {@code epoch} unless empty ones follow
 * @param marks a ledger's say only what its restatement knows. A source's batches hold whole epochs
 */
public record Batch(
    long epoch,
    int offset,
    List<Event> events,
    End end,
    long through,
    boolean restate,
    boolean close,
    Marks marks) {
  /** What a node says of a batch for an epoch that it no longer keeps. */
  public static final String EXPIRED = "older than the journal's retention";

  /** What a batch says of its epoch. */
  public enum End {
    SEAL,
    MORE,
    GAP
  }

  /**
   * By how many epochs an event may have happened before the one that it is saved in.
   *
   * @param mayRepeat whether other nodes may have been told of it before: by a journal that is
   *     lost, or from an earlier attempt of its post
   */
  public record Delay(long least, long most, boolean mayRepeat) {
    public static final Delay UNKNOWN = new Delay(0, Epochs.MAX);

    /** Of an event of this very epoch. See {@link Marks#onlyPrecedesATwin}. */
    public static final Delay NONE = new Delay(0, 0);

    /** Of an event that may repeat one of its own epoch. */
    public static final Delay OF_A_TWIN = new Delay(0, 0, true);

    /** The same in a journal before version 15, which is taken for an event of an outage. */
    private static final Delay OF_AN_OLD_TWIN = new Delay(0, 1, true);

    public Delay(long least, long most) {
      this(least, most, false);
    }
  }

  /**
   * What a source knows of the times of an epoch's records, or a ledger of the declarations.
   *
   * @param delays one for each of its first events, up to the last that is late or may be a repeat
   * @param firstTurn the index of the first event that counts for states. Earlier ones came before
   *     its restatement
   * @param keepsStates whether it lacks no change of a state, though it is a gap
   * @param bookmark how far the source had read when it sealed the epoch, or empty. The verdict log
   *     keeps the last one, for a source whose journal is lost
   * @param knownTypes how many types of events a ledger could send when it wrote its restatement,
   *     or {@link #UNSAID}. A journal has it for each one that a ledger has sent since level 14
   */
  public record Marks(
      List<Delay> delays, int firstTurn, boolean keepsStates, List<Long> bookmark, int knownTypes) {
    public static final int UNSAID = -1;
    public static final Marks NONE = new Marks(List.of(), 0, false);

    public Marks(List<Delay> delays, int firstTurn, boolean keepsStates) {
      this(delays, firstTurn, keepsStates, List.of(), UNSAID);
    }

    public Marks knowing(int types) {
      return types == knownTypes
          ? this
          : new Marks(delays, firstTurn, keepsStates, bookmark, types);
    }

    /** Whether an event is on time, and has a delay only because a later one needs its own. */
    public boolean onlyPrecedesATwin(int index) {
      Delay last = delays.get(delays.size() - 1);
      return delays.get(index).equals(Delay.NONE)
          && (last.equals(Delay.OF_A_TWIN) || last.equals(Delay.OF_AN_OLD_TWIN));
    }
  }

  /** One whose events all happened in its epoch. */
  public Batch(
      long epoch,
      int offset,
      List<Event> events,
      End end,
      long through,
      boolean restate,
      boolean close) {
    this(epoch, offset, events, end, through, restate, close, Marks.NONE);
  }

  /** A whole, complete epoch. */
  public static Batch sealed(long epoch, List<Event> events) {
    return new Batch(epoch, 0, events, End.SEAL, epoch, false, false);
  }

  /** Closes a node where it stands, without ending another epoch. */
  public static Batch closing(Position at) {
    return new Batch(at.epoch(), at.offset(), List.of(), End.MORE, at.epoch(), false, true);
  }

  public Batch withBookmark(List<Long> bookmark) {
    var more =
        new Marks(marks.delays, marks.firstTurn, marks.keepsStates, bookmark, marks.knownTypes);
    return new Batch(epoch, offset, events, end, through, restate, close, more);
  }

  /**
   * The same, saying that its writer could send the first so many types of events when it wrote
   * this restatement. Only then does it cover a state whose events were added to the cluster.
   */
  public Batch knowing(int types) {
    return new Batch(epoch, offset, events, end, through, restate, close, marks.knowing(types));
  }

  /**
   * A ledger's batch as its journal must hold it. A restatement may have waited for any time, so it
   * knows only the types that it names or holds, and those that the cluster began with.
   */
  public Batch withWhatItKnows(int firstTypes) {
    if (!restate) {
      return this;
    }
    int held = events.stream().mapToInt(Event::type).max().orElse(-1) + 1;
    return knowing(Math.max(firstTypes, Math.max(held, marks.knownTypes)));
  }

  /** The same, but each of its late events may be a repeat. */
  public Batch withPossibleRepeats() {
    var delays =
        marks.delays.stream().map(it -> new Delay(it.least, it.most, it.most > 0)).toList();
    var more =
        new Marks(delays, marks.firstTurn, marks.keepsStates, marks.bookmark, marks.knownTypes);
    return new Batch(epoch, offset, events, end, through, restate, close, more);
  }

  /** How many of its first events may have happened before its epoch. */
  public int lateEvents() {
    return marks.delays.size();
  }

  /**
   * Those of them that may belong to another epoch, or be twins. An undeclared one was a
   * restatement.
   */
  public List<DelayedEvent> delayed() {
    return IntStream.range(0, lateEvents())
        .filter(i -> marks.delays.get(i).most > 0 || marks.delays.get(i).mayRepeat)
        .mapToObj(
            i ->
                new DelayedEvent(
                    epoch - marks.delays.get(i).most,
                    epoch,
                    events.get(i).type() < 0 ? null : events.get(i),
                    events.get(i).type() >= 0
                        && marks.delays.get(i).most > 0
                        && marks.delays.get(i).least == marks.delays.get(i).most,
                    marks.delays.get(i).mayRepeat))
        .toList();
  }

  /** This batch as states see it. */
  public Batch forStates() {
    if (marks.firstTurn == 0 && !marks.keepsStates) {
      return this;
    }
    List<Event> turns = events.subList(marks.firstTurn, events.size());
    return new Batch(epoch, 0, turns, marks.keepsStates ? End.SEAL : end, through, restate, close)
        .knowing(marks.knownTypes);
  }

  /** What {@link #forStates} gave, with only these of its events. */
  public Batch narrowedTo(List<Event> turns) {
    return new Batch(epoch, 0, turns, end, through, restate, false).knowing(marks.knownTypes);
  }

  public Position start() {
    return new Position(epoch, offset);
  }

  /** Where the batch after this one begins. */
  public Position next() {
    return end == End.MORE
        ? new Position(epoch, offset + events.size())
        : new Position(through + 1, 0);
  }
}
