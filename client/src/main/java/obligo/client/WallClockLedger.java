package obligo.client;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * A ledger for a source with no epochs of its own. An event belongs to the epoch in which it is
 * recorded, and each epoch is sealed when the clock passes its end. Any thread may record.
 *
 * <p>Epochs never go back. If the clock does, the open epoch lasts until the clock has caught up,
 * and its events are saved meanwhile as usual. If it misses a whole epoch, because it was paused or
 * the clock stepped forward, it declares a gap, as it does after a crash. While the clock is
 * further ahead than its {@link ClockBounds} allow, it ends no epoch and refuses events.
 *
 * <p>Nobody waits for room in the buffer with this object's lock, or before the event has its
 * epoch. So an outage moves no event, and each thread overfills the buffer by one call at most.
 */
public final class WallClockLedger implements AutoCloseable {
  private static final int MAX_BATCH_EVENTS = 10_000;

  /** A quarter of what a node takes in one request, whether encoded or in its heap. */
  private static final long MAX_BATCH_BYTES = 4 << 20;

  /** What a node's heap needs for an event or a text beside its content, at most. */
  private static final int OBJECT_BYTES = 64;

  /** So a limit that has been raised is soon made use of. */
  private static final long MOST_EPOCHS_BETWEEN_RESTATEMENTS = 4096;

  /** When epoch 0 begins, and how long each lasts. All ledgers of a deployment must agree. */
  public record Timetable(Instant origin, Duration epochLength) {
    public Timetable {
      if (epochLength.compareTo(Duration.ZERO) <= 0) {
        throw new BadInput("an epoch must have a length");
      }
    }

    /** The epoch of an instant. Before the origin, that is epoch 0. */
    public long epochAt(Instant instant) {
      return Math.max(0, Duration.between(origin, instant).dividedBy(epochLength));
    }

    public Instant endOf(long epoch) {
      return origin.plus(epochLength.multipliedBy(epoch + 1));
    }
  }

  /** A restatement whose epoch has begun. See {@link #beginRestatement}. */
  @FunctionalInterface
  public interface Restatement {
    /** Each key is off, but for those that these events turn on. It does not wait for an epoch. */
    CompletableFuture<Position> complete(List<Event> turningOn);
  }

  private record WaitingRestatement(
      List<Event> turningOn, int knownTypes, CompletableFuture<Position> saved) {}

  private final Ledger ledger;
  private final Timetable timetable;
  private final GuardedClock clock;
  private final Ticker ticker;
  private final Duration skew;
  private final RunFile runFile;

  /** How far the clock is known to be ahead of the nodes', or zero if that is slight. */
  private final Supplier<Duration> lead;

  /** A second caller of {@link #close} waits here until the first has flushed. */
  private final Object closing = new Object();

  private List<Event> events = new ArrayList<>();
  private CompletableFuture<Position> saved = new CompletableFuture<>();
  private long eventsBytes;

  /** The latest epoch in which it has looked at the clock. The open one may be another. */
  private long latestSeen;

  /** Whether some of the open epoch went unwatched, so that it must end as a gap. */
  private boolean missedPart;

  /** The epoch that the last restatement began. */
  private long restatedEpoch;

  /** The state that the next epoch is to begin with, unless an event comes first. */
  private @Nullable WaitingRestatement waiting;

  /** The last epoch that took an event, and when every clock within the skew has reached it. */
  private long recordedEpoch;

  private long begunEverywhereNanos;

  /** The ledger's thread sets it, which must not wait for this object's lock. */
  private volatile long epochsBetweenRestatements;

  /** How many types of events the next batch's restatement knows, if it has one. */
  private int restatedTypes = Batch.Marks.UNSAID;

  private boolean needsRestate;

  /** It is set with both locks held. */
  private boolean closed;

  /** Seals an epoch only when told to {@link #tick}, or when an event shows that it is over. */
  WallClockLedger(
      Ledger ledger,
      Timetable timetable,
      InstantSource clock,
      ClockBounds bounds,
      Ticker ticker,
      RunFile runFile,
      Supplier<Duration> lead) {
    this.runFile = runFile;
    this.lead = lead;
    this.ledger = ledger;
    this.timetable = timetable;
    this.clock = new GuardedClock(clock, ticker, bounds.step());
    this.ticker = ticker;
    skew = bounds.skew();
    begunEverywhereNanos = ticker.nanos();
    long present = epochAt(requireTime());
    if (present >= 0 && ledger.position().epoch() == present + 1) {
      ticker.sleep(untilEndOf(present));
    }
    latestSeen = epochAt(requireTime());
    if (runFile.stoppedAt(ledger.position())) {
      if (ledger.position().epoch() < latestSeen) {
        var unused = ledger.endThrough(latestSeen - 1, Batch.End.SEAL, ledger::enqueue);
      }
      // The service's states may have ended with its process.
      needsRestate = true;
    } else if (latestSeen >= 0 || !ledger.position().equals(Position.START)) {
      missUntil(latestSeen);
    }
  }

  /**
   * Takes over a ledger. All epochs from its position through the present one are a gap. If the
   * present one has been ended already, this waits for the next. It throws {@link Unavailable} if
   * the clock is further ahead of the nodes' than a {@linkplain ClockBounds#step step}.
   */
  public static WallClockLedger start(Ledger ledger, Timetable timetable, InstantSource clock) {
    return start(ledger, timetable, clock, ClockBounds.usual(timetable.epochLength()));
  }

  /** The same for clocks that are better or worse than {@linkplain ClockBounds#usual usual}. */
  public static WallClockLedger start(
      Ledger ledger, Timetable timetable, InstantSource clock, ClockBounds bounds) {
    return start(ledger, timetable, clock, bounds, RunFile.NONE);
  }

  /**
   * The same, but with no gap if the last run ended with {@link #stop}. The file is this node's
   * own, and is your word that there is nothing to record from then until this call returns. It is
   * marked before the ledger is opened, so a start that fails makes the next one leave a gap.
   */
  public static WallClockLedger resume(
      Path runFile, Supplier<Ledger> open, Timetable timetable, InstantSource clock) {
    return resume(runFile, open, timetable, clock, ClockBounds.usual(timetable.epochLength()));
  }

  public static WallClockLedger resume(
      Path runFile,
      Supplier<Ledger> open,
      Timetable timetable,
      InstantSource clock,
      ClockBounds bounds) {
    RunFile taken = RunFile.take(runFile);
    return start(open.get(), timetable, clock, bounds, taken);
  }

  private static WallClockLedger start(
      Ledger ledger,
      Timetable timetable,
      InstantSource clock,
      ClockBounds bounds,
      RunFile runFile) {
    var check = new ClockCheck(clock, bounds.skew());
    ledger.check(check);
    if (check.lead().compareTo(bounds.step()) > 0) {
      throw new Unavailable(
          "this clock is %d s ahead of the nodes', and would end the future as a gap. Mend it, and start again"
              .formatted(check.lead().toSeconds()));
    }
    Duration slight = timetable.epochLength().plus(bounds.skew());
    Supplier<Duration> lead = () -> check.leadBetween(slight, bounds.step());
    if (!lead.get().isZero()) {
      // The clock has leapt since the stop, over epochs that may yet come.
      runFile.forgetTheStop();
    }
    var started =
        new WallClockLedger(ledger, timetable, clock, bounds, Ticker.SYSTEM, runFile, lead);
    Daemons.start("ledger-clock", started::keepTime);
    return started;
  }

  /**
   * Records an event. The future completes once it is saved, about an epoch later at most.
   *
   * <p>While clocks differ by no more than {@link ClockBounds#skew}, what any ledger records after
   * this has returned is never in an earlier epoch. For that it waits, if the epoch has only just
   * begun. It also waits while the buffer is full, but the event has its epoch by then.
   *
   * @throws Unavailable if the ledger is closed, or its clock has leapt ahead
   */
  public CompletableFuture<Position> record(Event event) {
    CompletableFuture<Position> result;
    Duration wait;
    synchronized (this) {
      Instant now = catchUp();
      dropWaiting(
          () ->
              new Unavailable(
                  "an event was recorded while restate waited for the next epoch, so its state may be stale; use beginRestatement"));
      add(event);
      result = saved.copy();
      wait = untilBegunEverywhere(now);
    }
    if (wait.compareTo(Duration.ZERO) > 0) {
      ticker.sleep(wait);
    }
    ledger.awaitRoom();
    return result;
  }

  /**
   * The first step in making every state known again after a gap. It waits for the next epoch, and
   * holds up nobody who records. Then take the lock under which the source changes its states and
   * records those changes, read the states, and complete the restatement before releasing it.
   */
  public Restatement beginRestatement() {
    ledger.awaitRoom();
    long open;
    synchronized (this) {
      catchUpToRestate();
      open = ledger.position().epoch();
    }
    awaitEndOf(open);
    int known = knownTypes();
    return turningOn -> completeRestatement(turningOn, known);
  }

  /**
   * Restates in one step, for a source that records nothing from when it reads its state until this
   * returns: each key is off, but for those that these events turn on. If the open epoch has events
   * or was missed in part, it is a gap, and this waits for the next. An event that is recorded
   * meanwhile keeps its epoch, and the future then fails with {@link Unavailable}.
   */
  public CompletableFuture<Position> restate(List<Event> turningOn) {
    CompletableFuture<Position> result = restateOnceAnEpochBegins(turningOn);
    ledger.awaitRoom();
    return result;
  }

  private CompletableFuture<Position> restateOnceAnEpochBegins(List<Event> turningOn) {
    var mine =
        new WaitingRestatement(List.copyOf(turningOn), knownTypes(), new CompletableFuture<>());
    long open;
    synchronized (this) {
      var unused = catchUp();
      // Keys are turned off as an epoch begins, so its earlier events would turn some on again.
      if (!missedPart && events.isEmpty() && ledger.position().offset() == 0) {
        return restateOpenEpoch(turningOn, mine.knownTypes);
      }
      dropWaiting(() -> new Unavailable("a later restatement took the place of this one"));
      waiting = mine;
      missedPart = true;
      needsRestate = true;
      open = ledger.position().epoch();
    }
    try {
      awaitEndOf(open);
    } catch (Unavailable e) {
      dropWaiting(() -> e);
      throw e;
    }
    return mine.saved;
  }

  /**
   * Whether there has been a gap since the last {@link #restate}, so that states are unknown. That
   * includes one that its ledger has declared, by {@link Ledger.Options#declaringLossAGap}. It is
   * also true if the ledger learned of new events during that restatement, which may then not cover
   * their states. A restatement that does not fit in its epoch leaves a gap itself. After each such
   * failure in a row, this waits twice as long before it asks for another.
   */
  public synchronized boolean needsRestate() {
    return (needsRestate || ledger.lastLostEpoch() >= restatedEpoch)
        && (epochsBetweenRestatements == 0
            || latestSeen >= restatedEpoch + epochsBetweenRestatements);
  }

  /**
   * Ends the open epoch as a gap, since nobody will watch the rest of it, and closes the ledger.
   * From then on {@link #record} throws, also in what is chained to a future that completes
   * meanwhile.
   */
  @Override
  public void close() {
    synchronized (closing) {
      if (!closed) {
        endAndFlush(false);
      }
    }
  }

  /**
   * Closes it in good order, once the service has recorded all that it has done. The open epoch
   * stays open, and {@link #resume} goes on from there.
   */
  public void stop() {
    synchronized (closing) {
      if (!closed) {
        endAndFlush(true);
        synchronized (this) {
          Position at = ledger.position();
          // A restatement with no events is saved only with its epoch's next batch.
          if (!missedPart && (at.epoch() != restatedEpoch || at.offset() > 0)) {
            runFile.noteStop(at);
          }
        }
      }
    }
  }

  /** It flushes without this object's lock, which a callback on the ledger's thread may need. */
  private void endAndFlush(boolean staysOpen) {
    try (ledger) {
      synchronized (this) {
        closed = true;
        endPastEpochsUnlessHalted();
        if (!staysOpen) {
          send(Batch.End.GAP);
        } else if (!events.isEmpty()) {
          send(Batch.End.MORE);
        }
      }
      if (staysOpen) {
        // Closing passes over a failure that has been thrown before.
        try {
          ledger.flushWithPatience();
        } finally {
          ledger.abort();
        }
      }
    } catch (Refused e) {
      // A try with resources cannot take the very exception that its body has thrown.
      throw e.copy();
    } catch (BadInput e) {
      throw new BadInput(String.valueOf(e.getMessage()), e);
    } catch (Unavailable e) {
      throw new Unavailable(String.valueOf(e.getMessage()));
    }
  }

  /** Sends all that is due. Returns false once there will be no more. */
  synchronized boolean tick() {
    if (!closed) {
      endPastEpochsUnlessHalted();
      if (!events.isEmpty()) {
        send(Batch.End.MORE);
      }
    }
    return !closed;
  }

  private void add(Event event) {
    long bytes = mostBytesOf(event);
    if (!events.isEmpty()
        && (events.size() >= MAX_BATCH_EVENTS || eventsBytes + bytes > MAX_BATCH_BYTES)) {
      send(Batch.End.MORE);
    }
    events.add(event);
    eventsBytes += bytes;
  }

  private static long mostBytesOf(Event event) {
    long bytes = OBJECT_BYTES + 10L * event.words().length;
    for (String text : event.texts()) {
      bytes += OBJECT_BYTES + 3L * text.length();
    }
    return bytes;
  }

  private void keepTime() {
    try {
      while (tick()) {
        ledger.awaitRoom();
        LockSupport.parkNanos(untilNextTick().toNanos());
      }
    } catch (BadInput | Unavailable stopped) {
      // The ledger keeps its failure, and throws it at whoever records or closes next.
    }
  }

  private synchronized Duration untilNextTick() {
    return untilEndOf(Math.max(latestSeen, ledger.position().epoch()));
  }

  /** Never more than an epoch, as the clock may step either way while we sleep. */
  private synchronized Duration untilEndOf(long epoch) {
    return clock
        .now()
        .map(now -> Duration.between(now, timetable.endOf(epoch)))
        .filter(left -> left.compareTo(timetable.epochLength()) < 0)
        .orElse(timetable.epochLength());
  }

  /** It is timed once for each epoch, or a clock that was set back would make every event wait. */
  private Duration untilBegunEverywhere(Instant now) {
    long open = ledger.position().epoch();
    if (open > recordedEpoch) {
      recordedEpoch = open;
      Duration age = Duration.between(timetable.endOf(open - 1), now);
      begunEverywhereNanos = ticker.nanos() + (age.isNegative() ? skew : skew.minus(age)).toNanos();
    }
    return Duration.ofNanos(Math.min(skew.toNanos(), begunEverywhereNanos - ticker.nanos()));
  }

  /** To end the open epoch early would save the rest of its events in the wrong one. */
  private void awaitEndOf(long open) {
    ticker.sleep(untilEndOf(open));
    synchronized (this) {
      catchUpToRestate();
      if (ledger.position().epoch() == open) {
        send(Batch.End.GAP); // The clock is behind, perhaps by much.
        needsRestate = true;
        applyWaiting();
      }
    }
  }

  /** Each change of this epoch has been recorded, so its earlier events agree with these. */
  private synchronized CompletableFuture<Position> completeRestatement(
      List<Event> turningOn, int knownTypes) {
    catchUpToRestate();
    return restateOpenEpoch(turningOn, knownTypes);
  }

  /** Those that are declared later may be missing from states that are being read already. */
  private int knownTypes() {
    return ledger.vocabulary().schema().types().size();
  }

  private CompletableFuture<Position> restateOpenEpoch(List<Event> turningOn, int knownTypes) {
    restatedTypes = knownTypes;
    restatedEpoch = ledger.position().epoch();
    needsRestate = missedPart || knownTypes < knownTypes();
    turningOn.forEach(this::add);
    long longerPause =
        Math.min(2 * Math.max(1, epochsBetweenRestatements), MOST_EPOCHS_BETWEEN_RESTATEMENTS);
    CompletableFuture<Position> result =
        saved
            .whenComplete(
                (position, failure) ->
                    epochsBetweenRestatements =
                        failure != null
                                && failure.getCause() instanceof Refused refused
                                && refused.isEpochFull()
                            ? longerPause
                            : 0)
            .copy();
    send(Batch.End.MORE);
    return result;
  }

  private void applyWaiting() {
    WaitingRestatement due = waiting;
    waiting = null;
    if (due != null) {
      forward(restateOpenEpoch(due.turningOn, due.knownTypes), due.saved);
    }
  }

  private synchronized void dropWaiting(Supplier<Unavailable> why) {
    if (waiting != null) {
      waiting.saved.completeExceptionally(why.get());
      waiting = null;
    }
  }

  /** Makes the present epoch the open one, for a caller who is to add to it. Returns the time. */
  private Instant catchUp() {
    if (closed) {
      missedPart = true;
      runFile.noteLoss();
      throw new Unavailable("the ledger was closed");
    }
    Instant now = requireTime();
    endEpochsBefore(now, Duration.ZERO);
    return now;
  }

  /** A restatement that a stop overtakes loses no event, and the next run asks for another. */
  private void catchUpToRestate() {
    if (closed) {
      throw new Unavailable("the ledger was closed");
    }
    var unused = catchUp();
  }

  private Instant requireTime() {
    return time()
        .orElseThrow(
            () ->
                new Unavailable(
                    "the clock has leapt ahead, so the ledger is halted; set the clock back, or if it is right, start the ledger again"));
  }

  /** With no event to place, a fast clock seals no epoch that is yet to come at the nodes. */
  private void endPastEpochsUnlessHalted() {
    time().ifPresent(now -> endEpochsBefore(now, lead.get()));
  }

  /** Nothing while the ledger is halted. It refuses events then, so the open epoch is a gap. */
  private Optional<Instant> time() {
    Optional<Instant> now = clock.now();
    missedPart |= now.isEmpty();
    needsRestate |= now.isEmpty();
    return now;
  }

  private void endEpochsBefore(Instant now, Duration heldBack) {
    long present = epochAt(now);
    long due = epochAt(now.minus(heldBack));
    long open = ledger.position().epoch();
    // An earlier run may have lost an event at any time up to this look at its mark.
    if (present > latestSeen + 1 || (due > open && runFile.takeLoss())) {
      missUntil(present);
    } else if (due > open) {
      Batch.End end = missedPart ? Batch.End.GAP : Batch.End.SEAL;
      send(end);
      if (due > open + 1) {
        var unused = ledger.endThrough(due - 1, end, ledger::enqueue);
      }
    }
    // After a step back, the epochs that were held back are yet to be watched.
    latestSeen = Math.max(Math.min(latestSeen, open), present);
    if (ledger.position().epoch() > open) {
      applyWaiting();
    }
  }

  /** It is -1 before the origin. */
  private long epochAt(Instant now) {
    return now.isBefore(timetable.origin()) ? -1 : timetable.epochAt(now);
  }

  /** Nobody watched from some time in the open epoch until some time in this one. */
  private void missUntil(long present) {
    if (!events.isEmpty() && ledger.position().epoch() < present) {
      send(Batch.End.GAP);
    }
    if (ledger.position().epoch() < present) {
      var unused = ledger.endThrough(present - 1, Batch.End.GAP, ledger::enqueue);
    }
    missedPart = true;
    needsRestate = true;
  }

  private void send(Batch.End end) {
    Position at = ledger.position();
    boolean restates = restatedTypes != Batch.Marks.UNSAID;
    Batch batch =
        new Batch(at.epoch(), at.offset(), events, end, at.epoch(), restates, false)
            .knowing(restatedTypes);
    CompletableFuture<Position> promised = saved;
    try {
      forward(ledger.enqueue(batch), promised);
    } catch (RuntimeException e) {
      // These events are lost, so this ledger must never seal their epoch.
      ledger.abort();
      promised.completeExceptionally(e);
      throw e;
    }
    events = new ArrayList<>();
    eventsBytes = 0;
    saved = new CompletableFuture<>();
    restatedTypes = Batch.Marks.UNSAID;
    missedPart &= end == Batch.End.MORE;
  }

  private static void forward(CompletableFuture<Position> from, CompletableFuture<Position> to) {
    var unused =
        from.handle(
            (position, failure) ->
                failure == null ? to.complete(position) : to.completeExceptionally(failure));
  }
}
