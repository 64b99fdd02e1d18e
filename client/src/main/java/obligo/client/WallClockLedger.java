package obligo.client;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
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

  private List<Event> events = new ArrayList<>();
  private CompletableFuture<Position> saved = new CompletableFuture<>();
  private long eventsBytes;

  /** The latest epoch in which it has looked at the clock. The open one may be later. */
  private long latestSeen;

  private boolean restated;
  private boolean needsRestate;
  private boolean closed;

  /** Seals an epoch only when told to {@link #tick}, or when an event shows that it is over. */
  WallClockLedger(Ledger ledger, Timetable timetable, InstantSource clock) {
    this.ledger = ledger;
    this.timetable = timetable;
    this.clock = clock;
    Instant now = clock.instant();
    latestSeen = epochOrNoneAt(now);
    if (!now.isBefore(timetable.origin()) || !ledger.position().equals(Position.START)) {
      // Nobody watched since the last seal, and that includes the beginning of the present epoch.
      declareGapThrough(Math.max(timetable.epochAt(now), ledger.position().epoch()));
    }
  }

  /**
   * Takes over a ledger. All epochs from its position through the present one are declared a gap,
   * and events recorded during the rest of the present one go in the next.
   */
  public static WallClockLedger start(Ledger ledger, Timetable timetable, InstantSource clock) {
    WallClockLedger started = new WallClockLedger(ledger, timetable, clock);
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
   * events, it ends now as a gap, and the rest of its events go in the next.
   */
  public synchronized CompletableFuture<Position> restate(List<Event> turningOn) {
    endPastEpochs();
    if (!events.isEmpty() || ledger.position().offset() > 0) {
      // Keys are turned off as an epoch begins, so its earlier events would turn some on again.
      send(Batch.End.GAP);
    }
    restated = true;
    needsRestate = false;
    turningOn.forEach(this::add);
    CompletableFuture<Position> result = saved.copy();
    send(Batch.End.MORE);
    return result;
  }

  /** Whether it has declared a gap since the last {@link #restate}, so that states are unknown. */
  public synchronized boolean needsRestate() {
    return needsRestate;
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

  /** Never more than an epoch, as the clock may step either way while we sleep. */
  private synchronized Duration untilNextTick() {
    Duration left = Duration.between(clock.instant(), timetable.endOf(ledger.position().epoch()));
    return left.compareTo(timetable.epochLength()) < 0 ? left : timetable.epochLength();
  }

  private void endPastEpochs() {
    long present = epochOrNoneAt(clock.instant());
    long open = ledger.position().epoch();
    boolean missedOne = present > latestSeen + 1;
    latestSeen = Math.max(latestSeen, present);
    if (missedOne && present >= open) {
      // Nobody watched from some time in the open epoch until now.
      send(Batch.End.GAP);
      declareGapThrough(present);
    } else if (present > open) {
      send(Batch.End.SEAL);
    }
  }

  private long epochOrNoneAt(Instant instant) {
    return instant.isBefore(timetable.origin()) ? -1 : timetable.epochAt(instant);
  }

  private void declareGapThrough(long epoch) {
    needsRestate = true;
    var _ = ledger.endThrough(epoch, Batch.End.GAP);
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
  }
}
