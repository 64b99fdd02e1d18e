package obligo.engine.hub;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import obligo.model.Epochs;
import obligo.protocol.Answerer.Reply;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.DueEpochs;
import obligo.protocol.Gap;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/** An owner's batch at a hub. */
final class RoutedBatch {
  /** With its arguments and its watch. */
  static final int ROW_BYTES = 160;

  private static final int EMPTY_BYTES = 800;

  /** The heap that it is counted for, until it ends. */
  long bytes;

  /** Its parts of the forwardings that have yet to be sent, by their kind. */
  final Forwarding.@Nullable Reader[] readers = new Forwarding.Reader[2];

  private final Obligations rows;
  private final Reply reply;
  private final Closes closes;
  private final long lastEpoch;

  private final DueEpochs dueEpochs;
  private final Legs legs = new Legs();

  private final boolean isUrgent;

  /** The rows that need no more matches, of those that nodes are asked about. */
  private final long[] satisfied;

  private int unsatisfied;
  private @Nullable Findings findings;
  private @Nullable BatchGaps gaps;

  /** By row and node, from which epoch on a hot key has been asked about. */
  private @Nullable Long2LongOpenHashMap asked;

  private Coverage told = Coverage.NOTHING;
  private long due;
  private long gapsTaken;

  /** The part of its {@link #bytes} that is for matches which its asker has had no credit for. */
  private long withheldBytes;

  private long withheldSinceMs;

  /** How many of its searches wait for a route. It is covered nowhere while any does. */
  private int unrouted;

  private boolean owesAReceipt;
  private boolean isAwake;
  private boolean isHandedBack;
  private boolean ended;

  RoutedBatch(Obligations rows, Reply reply, Closes closes) {
    this.closes = closes;
    lastEpoch = rows.lastEpoch();
    this.rows = rows;
    this.reply = reply;
    satisfied = new long[Math.ceilDiv(rows.size(), Long.SIZE)];
    unsatisfied = rows.size();
    bytes = bytesOf(rows);
    isUrgent = rows.isUrgent();
    owesAReceipt = rows.wantsAReceipt();
    dueEpochs = new DueEpochs(rows);
    due = dueEpochs.after(-1);
  }

  /** The heap that one takes before anything is forwarded, by estimate. */
  static long bytesOf(Obligations rows) {
    return EMPTY_BYTES + (long) ROW_BYTES * rows.size();
  }

  Obligations rows() {
    return rows;
  }

  /** Reads what {@link #answer} will: see {@link obligo.model.Prefetch}. */
  long prefetch() {
    return legs.prefetch()
        + told.through()
        + dueEpochs.after(Epochs.FOREVER)
        + (reply.isCancelled() ? 1 : 0);
  }

  boolean isUrgent() {
    return isUrgent;
  }

  Agenda.Era era() {
    return Agenda.Era.of(rows);
  }

  /** False if that node has been asked about the rest of that row's window before. */
  boolean noteAsked(int row, int node, long from) {
    if (askedFrom(row, node) < Epochs.FOREVER) {
      return false;
    }
    asked = asked == null ? new Long2LongOpenHashMap() : asked;
    asked.put((long) row << Integer.SIZE | node, from);
    return true;
  }

  long askedFrom(int row, int node) {
    return asked == null
        ? Epochs.FOREVER
        : asked.getOrDefault((long) row << Integer.SIZE | node, Epochs.FOREVER);
  }

  boolean isSatisfied(int row) {
    return (satisfied[row / Long.SIZE] >>> row & 1) != 0;
  }

  /** Adds a row of {@link Matches} that a feed has proved. */
  void addFed(int row, int node, long epoch, long value) {
    findings().add(row, node, epoch, value);
  }

  /** The same for a row that needs any one match. It is an error to give it another. */
  void addOnlyMatch(int row, int node, long epoch) {
    findings().add(row, node, epoch, 1);
    unsatisfied--;
  }

  /** Adds one of a node's matches, unless its row needs no more. */
  void add(int row, Matches told, int at, boolean isLast) {
    if (isSatisfied(row)) {
      return;
    }
    findings().add(row, told.node(at), told.epoch(at), told.value(at));
    if (!told.report(at).isEmpty()) {
      findings().reportOnLast(told.report(at));
    }
    if (isLast) {
      satisfied[row / Long.SIZE] |= 1L << row;
      unsatisfied--;
    }
  }

  private Findings findings() {
    findings = findings == null ? new Findings() : findings;
    return findings;
  }

  Legs legs() {
    return legs;
  }

  /** Notes that some rows have no route yet. It is an error once it has been answered. */
  void holdAnswers() {
    unrouted++;
  }

  void releaseAnswers() {
    unrouted--;
  }

  boolean awaitsARoute() {
    return unrouted > 0;
  }

  /** Tells it nothing more. It ends with its next {@link #answer}. False if its asker cannot. */
  boolean handBack() {
    isHandedBack = reply.handBack(() -> Answers.silence(told));
    return isHandedBack;
  }

  /** Comes after {@link #answer}. Returns how much that has changed its {@link #bytes}. */
  long countWithheldMatches(long nowMs) {
    withheldSinceMs = withheldBytes == 0 ? nowMs : withheldSinceMs;
    long change = (findings == null || ended ? 0 : findings.bytes()) - withheldBytes;
    withheldBytes += change;
    bytes += change;
    return change;
  }

  /** Whether its matches have waited since then, and take more than the rest of it. */
  boolean hasWithheldSince(long timeMs) {
    return withheldSinceMs <= timeMs && withheldBytes > bytesOf(rows);
  }

  /** How many its last answer named. */
  int lateNodes() {
    return told.late().size();
  }

  /** What its legs and gaps have cost since the last call: see {@link Agenda#LOOKS_A_PART}. */
  long takeLooks() {
    long looks = legs.takeLooks() + gapsTaken * Agenda.LOOKS_A_PART;
    gapsTaken = 0;
    return looks;
  }

  boolean isHandedBack() {
    return isHandedBack;
  }

  boolean hasEnded() {
    return ended;
  }

  /** True if it was not awake yet. It is until its next {@link #answer}. */
  boolean wake() {
    boolean wasAsleep = !isAwake;
    isAwake = true;
    return wasAsleep;
  }

  /** Whether silence may call for an answer, when no node is beyond this epoch but closed ones. */
  boolean mayBeDue(long horizon) {
    return due <= horizon || (gaps != null && gaps.hasClosedNode());
  }

  /** Whether silence may call for an answer, now that some nodes have passed these epochs. */
  boolean mayBeDue(EpochRanges passed) {
    return passed.reaches(due, lastEpoch);
  }

  /** Takes a gap, of which another leg may have told all or some. */
  void add(Gap gap) {
    gapsTaken++;
    if (BatchGaps.concerns(rows, gap)) {
      gaps().add(gap);
    }
  }

  private BatchGaps gaps() {
    gaps = gaps == null ? new BatchGaps(rows, closes) : gaps;
    return gaps;
  }

  /** Sends its matches, with the coverage of its last answer. */
  void answerAhead() {
    if (findings != null && !ended && !isHandedBack && reply.hasCredit()) {
      reply.send(new Answers(findings.toMatches(rows), List.of(), told));
      findings = null;
    }
  }

  /**
   * Sends an answer if one is due, and releases the legs that are finished. False if that must be
   * put off for want of credit.
   */
  boolean answer(LateList behind) {
    isAwake = false;
    if (ended || isHandedBack || reply.isCancelled()) {
      ended = true;
      findings = null;
      legs.releaseAll();
      return true;
    }
    legs.follow(this::add);
    if (unrouted > 0) {
      return true;
    } else if (!reply.hasCredit()) {
      return false;
    }
    if (unsatisfied == 0) {
      legs.releaseAll();
    }
    if (closes.firstEpoch() <= lastEpoch && !closes.all().isEmpty()) {
      gapsTaken += gaps().readCloses();
    }
    Coverage coverage =
        gaps != null && !legs.isEmpty() && gaps.hasClosedPlace()
            ? legs.coverageByNode(told, behind)
            : legs.coverage(told, behind);
    ended = coverage.least() == Epochs.FOREVER;
    if (ended) {
      legs.releaseAll();
    }
    List<Gap> untold = gaps == null ? List.of() : gaps.take();
    boolean hasNews = findings != null || !untold.isEmpty();
    if (!hasNews && !ended && !owesAReceipt && !isDue(coverage)) {
      return true;
    }
    owesAReceipt = false;
    told = coverage;
    due = dueEpochs.after(told.least());
    if (hasNews) {
      Matches matches = findings == null ? new Matches() : findings.toMatches(rows);
      findings = null;
      reply.send(new Answers(matches, untold, coverage));
    } else {
      reply.sendSilence(coverage);
    }
    return true;
  }

  /** Whether some node has passed a due epoch since the last answer. Both lists are in order. */
  private boolean isDue(Coverage coverage) {
    if (told.late().isEmpty()) {
      return coverage.through() > told.through() && coverage.through() >= due;
    }
    int next = 0;
    for (Coverage.Late was : told.late()) {
      while (next < coverage.late().size() && coverage.late().get(next).node() < was.node()) {
        next++;
      }
      boolean isLate =
          next < coverage.late().size() && coverage.late().get(next).node() == was.node();
      if (passes(
          was.through(), isLate ? coverage.late().get(next).through() : coverage.through())) {
        return true;
      }
    }
    return passes(told.through(), coverage.through());
  }

  private boolean passes(long before, long now) {
    return now > before && dueEpochs.after(before) <= now;
  }
}
