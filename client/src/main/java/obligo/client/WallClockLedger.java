package obligo.client;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Position;

/**
 * A ledger for a source with no epochs of its own. An event belongs to the epoch in which it is
 * recorded, and each epoch is sealed when the clock passes its end. Any thread may record.
 *
 * <p>Epochs never go back. If the clock does, the open epoch lasts until the clock has caught up,
 * and its events are saved meanwhile as usual. If it misses a whole epoch, because it was paused or
 * the clock stepped forward, it declares a gap, as it does after a restart.
 */
public final class WallClockLedger implements AutoCloseable {
  private static final int MAX_BATCH_EVENTS = 10_000;

  /** A quarter of what a node takes in one request, whether encoded or in its heap. */
  private static final long MAX_BATCH_BYTES = 4 << 20;

  /** What a node's heap needs for an event or a text beside its content, at most. */
  private static final int OBJECT_BYTES = 64;

  /** When epoch 0 begins, and how long each lasts. All ledgers of a deployment must agree. */
  public record Timetable(Instant origin, Duration epochLength) {
    public Timetable {
      if (!epochLength.isPositive()) {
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

  private final Ledger ledger;
  private final Timetable timetable;
  private final InstantSource clock;
  private final Consumer<Duration> sleep;

  private List<Event> events = new ArrayList<>();
  private CompletableFuture<Position> saved = new CompletableFuture<>();
  private long eventsBytes;

  /** The latest epoch in which it has looked at the clock. The open one may be later. */
  private long latestSeen;

  /** Whether some of the open epoch went unwatched, so that it must end as a gap. */
  private boolean missedPart;

  /** The epoch that the last restatement began. */
  private long restatedEpoch;

  private boolean restated;
  private boolean needsRestate;
  private boolean closed;

  /** Seals an epoch only when told to {@link #tick}, or when an event shows that it is over. */
  WallClockLedger(
      Ledger ledger, Timetable timetable, InstantSource clock, Consumer<Duration> sleep) {
    this.ledger = ledger;
    this.timetable = timetable;
    this.clock = clock;
    this.sleep = sleep;
    long present = presentEpoch();
    if (present >= 0 && ledger.position().epoch() == present + 1) {
      sleep.accept(untilEndOf(present));
    }
    latestSeen = presentEpoch();
    if (latestSeen >= 0 || !ledger.position().equals(Position.START)) {
      missUntil(latestSeen);
    }
  }

  /**
   * Takes over a ledger. All epochs from its position through the present one are a gap. If the
   * present one has been ended already, this waits for the next.
   */
  public static WallClockLedger start(Ledger ledger, Timetable timetable, InstantSource clock) {
    var started = new WallClockLedger(ledger, timetable, clock, WallClockLedger::sleepFor);
    Thread.ofPlatform().daemon().name("ledger-clock").start(started::keepTime);
    return started;
  }

  /** Records an event. The future completes once it is saved, about an epoch later at most. */
  public synchronized CompletableFuture<Position> record(Event event) {
    if (closed) {
      throw new Unavailable("the ledger was closed");
    }
    endPastEpochs();
    add(event);
    return saved.copy();
  }

  /**
   * Makes every state known again after a gap: each key is off, but for those that these events
   * turn on. Record nothing between reading the source's state and this call. If the open epoch has
   * events or was missed in part, it is a gap, and this waits for the next, as do all who record.
   */
  public synchronized CompletableFuture<Position> restate(List<Event> turningOn) {
    endPastEpochs();
    // Keys are turned off as an epoch begins, so its earlier events would turn some on again.
    if (missedPart || !events.isEmpty() || ledger.position().offset() > 0) {
      awaitNextEpoch();
    }
    restated = true;
    restatedEpoch = ledger.position().epoch();
    needsRestate = missedPart;
    turningOn.forEach(this::add);
    CompletableFuture<Position> result = saved.copy();
    send(Batch.End.MORE);
    return result;
  }

  /**
   * Whether there has been a gap since the last {@link #restate}, so that states are unknown. That
   * includes one that its ledger has declared, by {@link Ledger.Options#declaringLossAGap}.
   */
  public synchronized boolean needsRestate() {
    return needsRestate || ledger.lastLostEpoch() >= restatedEpoch;
  }

  /**
   * Ends the open epoch as a gap, since nobody will watch the rest of it, and closes the ledger.
   */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try (ledger) {
      endPastEpochs();
      send(Batch.End.GAP);
    }
  }

  /** Sends all that is due. Returns false once there will be no more. */
  synchronized boolean tick() {
    if (!closed) {
      endPastEpochs();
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
        LockSupport.parkNanos(untilNextTick().toNanos());
      }
    } catch (BadInput | Unavailable stopped) {
      // The ledger keeps its failure, and throws it at whoever records or closes next.
    }
  }

  private synchronized Duration untilNextTick() {
    return untilEndOf(ledger.position().epoch());
  }

  /** Never more than an epoch, as the clock may step either way while we sleep. */
  private Duration untilEndOf(long epoch) {
    Duration left = Duration.between(clock.instant(), timetable.endOf(epoch));
    return left.compareTo(timetable.epochLength()) < 0 ? left : timetable.epochLength();
  }

  /** An interrupt is left for the caller, since to wake early would move events. */
  private static void sleepFor(Duration time) {
    boolean interrupted = false;
    for (long end = System.nanoTime() + time.toNanos(); end - System.nanoTime() > 0; ) {
      interrupted |= Thread.interrupted();
      LockSupport.parkNanos(end - System.nanoTime());
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** To end the open epoch early would save the rest of its events in the wrong one. */
  private void awaitNextEpoch() {
    long open = ledger.position().epoch();
    missedPart = true;
    sleep.accept(untilEndOf(open));
    endPastEpochs();
    if (ledger.position().epoch() == open) {
      send(Batch.End.GAP); // The clock is behind, perhaps by much.
    }
  }

  private void endPastEpochs() {
    long present = presentEpoch();
    if (present > latestSeen + 1) {
      missUntil(present);
    } else if (present > ledger.position().epoch()) {
      send(missedPart ? Batch.End.GAP : Batch.End.SEAL);
    }
    latestSeen = Math.max(latestSeen, present);
  }

  /** It is -1 before the origin. */
  private long presentEpoch() {
    Instant now = clock.instant();
    return now.isBefore(timetable.origin()) ? -1 : timetable.epochAt(now);
  }

  /** Nobody watched from some time in the open epoch until some time in this one. */
  private void missUntil(long present) {
    if (!events.isEmpty() && ledger.position().epoch() < present) {
      send(Batch.End.GAP);
    }
    if (ledger.position().epoch() < present) {
      var _ = ledger.endThrough(present - 1, Batch.End.GAP);
    }
    missedPart = true;
    needsRestate = true;
  }

  private void send(Batch.End end) {
    Position at = ledger.position();
    Batch batch = new Batch(at.epoch(), at.offset(), events, end, at.epoch(), restated, false);
    CompletableFuture<Position> promised = saved;
    try {
      var _ =
          ledger
              .send(batch)
              .handle(
                  (position, failure) ->
                      failure == null
                          ? promised.complete(position)
                          : promised.completeExceptionally(failure));
    } catch (RuntimeException e) {
      // These events are lost, so this ledger must never seal their epoch.
      ledger.abort();
      promised.completeExceptionally(e);
      throw e;
    }
    events = new ArrayList<>();
    eventsBytes = 0;
    saved = new CompletableFuture<>();
    restated = false;
    missedPart &= end == Batch.End.MORE;
  }
}
