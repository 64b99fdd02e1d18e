package obligo.node.host;

import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.reverseOrder;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/**
 * The time of day that most of the machines of a process and its peers have reached, so that no one
 * wrong clock seals anything. A peer's reading is carried forward by the monotonic clock, and is
 * known only to within the time that its call took. Any thread may call it.
 */
public final class AgreedClock {
  /** A process whose clock is provably further than this from the agreed one is reported. */
  private static final long BOUND_MS = 50;

  /** Slow calls move the agreed time by less than this. */
  private static final long LEAP_MS = 250;

  private static final long ASK_EVERY_MS = 2000;
  private static final long PATIENCE_MS = 5000;
  private static final long SLOW_CALL_MS = 250;
  private static final long PREFER_A_FAST_CALL_FOR_MS = 30_000;

  /** By then the monotonic clock may have drifted by about the bound. */
  private static final long FORGET_MS = 600_000;

  /** A peer's clock is the monotonic one plus something between these offsets. */
  private record Reading(long leastOffsetMs, long mostOffsetMs, long takenMs) {}

  /**
   * The agreed time at one moment.
   *
   * @param offsetMs from the monotonic clock. It changes only when the time leaps
   * @param steadyForMs for how long this process has seen no leap
   */
  record Moment(long nowMs, long offsetMs, long steadyForMs) {}

  private final String self;
  private final List<Peer> peers;
  private final UnaryOperator<String> machineOf;
  private final Function<String, CompletableFuture<Long>> ask;
  private final LongSupplier monotonicMs;
  private final LongSupplier ownMs;
  private long steadyOffsetMs;
  private long steadySinceMs;

  AgreedClock(
      String self,
      List<String> peers,
      UnaryOperator<String> machineOf,
      Function<String, CompletableFuture<Long>> ask,
      LongSupplier monotonicMs,
      LongSupplier ownMs) {
    this.peers = peers.stream().map(Peer::new).toList();
    this.self = self;
    this.machineOf = machineOf;
    this.ask = ask;
    this.monotonicMs = monotonicMs;
    this.ownMs = ownMs;
    steadySinceMs = monotonicMs.getAsLong();
    steadyOffsetMs = ownMs.getAsLong() - steadySinceMs;
  }

  /** Asks the peers that are due. It must be called about once a second, and never blocks. */
  synchronized void tend() {
    peers.forEach(Peer::askIfDue);
    var _ = now();
  }

  /** Whether another clock has been heard. Until then {@link #nowMs} is just the process's own. */
  synchronized boolean isChecked() {
    tend();
    return peers.stream().anyMatch(peer -> peer.reading.isPresent());
  }

  /** The process's own time, unless the others' readings rule that out. */
  public synchronized long nowMs() {
    return agreedWith(ownMs.getAsLong());
  }

  /** The same, but where half the clocks say otherwise, the later of the two times. */
  public synchronized long laterMs() {
    long nowMs = monotonicMs.getAsLong();
    return Math.max(
        nowMs(),
        median(ownMs.getAsLong(), reading -> nowMs + reading.leastOffsetMs, reverseOrder()));
  }

  synchronized Moment now() {
    long beforeMs;
    long nowMs;
    // A pause between the two readings would look like a leap.
    do {
      beforeMs = monotonicMs.getAsLong();
      nowMs = nowMs();
    } while (monotonicMs.getAsLong() - beforeMs > 1);
    if (Math.abs(nowMs - beforeMs - steadyOffsetMs) > LEAP_MS) {
      steadyOffsetMs = nowMs - beforeMs;
      steadySinceMs = beforeMs;
    }
    return new Moment(nowMs, nowMs - beforeMs, beforeMs - steadySinceMs);
  }

  /** What to tell an operator if this process's clock is wrong. */
  synchronized Optional<String> complaint() {
    long own = ownMs.getAsLong();
    long aheadMs = own - agreedWith(own);
    long behindMs = laterMs() - ownMs.getAsLong();
    if (Math.abs(aheadMs) <= BOUND_MS && behindMs > BOUND_MS) {
      return Optional.of(
          "its clock is at least %d ms behind half of the clocks that it knows, and too few answer to tell which are right. Sources go by the earlier time. Mend the wrong clock"
              .formatted(behindMs));
    }
    return Math.abs(aheadMs) <= BOUND_MS
        ? Optional.empty()
        : Optional.of(
            "its clock is at least %d ms %s its peers'. Sources go by the time that most have reached. Mend the clock"
                .formatted(Math.abs(aheadMs), aheadMs > 0 ? "ahead of" : "behind"));
  }

  private long agreedWith(long own) {
    long nowMs = monotonicMs.getAsLong();
    // A millisecond is lost to rounding at each end. To lag costs only time, so the earlier counts.
    return Math.clamp(
        own,
        median(own, reading -> nowMs + reading.leastOffsetMs - 2, naturalOrder()),
        median(own, reading -> nowMs + reading.mostOffsetMs + 2, naturalOrder()));
  }

  /** The processes of a machine read one clock, so together they have one vote. */
  private long median(long own, ToLongFunction<Reading> time, Comparator<Long> order) {
    Map<String, List<Long>> byMachine = new HashMap<>();
    byMachine.put(machineOf.apply(self), new ArrayList<>(List.of(own)));
    for (Peer peer : peers) {
      if (peer.reading.isPresent()) {
        byMachine
            .computeIfAbsent(machineOf.apply(peer.name), _ -> new ArrayList<>())
            .add(time.applyAsLong(peer.reading.get()));
      }
    }
    List<Long> votes = new ArrayList<>();
    byMachine.values().forEach(times -> votes.add(middleOf(times, order)));
    return middleOf(votes, order);
  }

  /** Of an even number, the first of the middle two in that order. It sorts the list. */
  private static long middleOf(List<Long> times, Comparator<Long> order) {
    times.sort(order);
    return times.get((times.size() - 1) / 2);
  }

  private final class Peer {
    private final String name;
    Optional<Reading> reading = Optional.empty();
    private boolean isAsked;
    private long askedMs;

    Peer(String name) {
      this.name = name;
    }

    void askIfDue() {
      long nowMs = monotonicMs.getAsLong();
      reading = reading.filter(it -> nowMs - it.takenMs < FORGET_MS);
      if (!isAsked && (reading.isEmpty() || nowMs - askedMs >= ASK_EVERY_MS)) {
        isAsked = true;
        askedMs = nowMs;
        var _ =
            ask.apply(name)
                .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
                .whenComplete((timeMs, _) -> ended(Optional.ofNullable(timeMs)));
      }
    }

    private void ended(Optional<Long> timeMs) {
      synchronized (AgreedClock.this) {
        isAsked = false;
        long nowMs = monotonicMs.getAsLong();
        boolean hasBetter =
            nowMs - askedMs > SLOW_CALL_MS
                && reading.filter(it -> nowMs - it.takenMs < PREFER_A_FAST_CALL_FOR_MS).isPresent();
        if (timeMs.isPresent() && !hasBetter) {
          reading = Optional.of(new Reading(timeMs.get() - nowMs, timeMs.get() - askedMs, nowMs));
        }
      }
    }
  }
}
