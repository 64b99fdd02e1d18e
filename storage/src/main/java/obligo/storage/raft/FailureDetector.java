package obligo.storage.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.ProcessHealth;

/**
 * Tells a seat that is slow from one that is gone. A process that was killed closes its connection,
 * and a machine that is cut off acknowledges nothing, whatever the load. Only if its machine
 * acknowledges is a silent seat given longer, by as much as either process is slowed down. The
 * reasons are in journal/leaders-under-overload.md.
 */
final class FailureDetector {
  /** Overload takes a moment to be measured, and a long collection comes with no warning. */
  private static final int LEAST_STRETCH = 2;

  private static final int COLLECTIONS_IN_A_TIMEOUT = 5;
  private static final int TIMEOUTS_BETWEEN_PULSES = 2;

  /** Every process of a healthy cluster waits a little for a core, and that is no news. */
  private static final int TIMEOUTS_BETWEEN_PULSES_WITH_ROOM = 20;

  private final Peers peers;
  private final ProcessHealth health;
  private final Duration timeout;
  private final Map<Integer, Pulse> pulses = new ConcurrentHashMap<>();
  private final Map<Integer, Long> heardNanos = new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<?>> lastProbes = new ConcurrentHashMap<>();
  private final LinkPatience linkPatience;
  private volatile boolean isSpared;
  private volatile boolean wasStarvedLately;
  private volatile BooleanSupplier keepsUp = () -> true;
  private int toldSlowdown = 1;
  private long toldNanos = System.nanoTime();

  FailureDetector(Peers peers, ProcessHealth health, Duration electionTimeout) {
    this.peers = peers;
    this.health = health;
    this.timeout = electionTimeout;
    this.linkPatience = new LinkPatience(electionTimeout, System.nanoTime());
  }

  /** The longest that {@link #isThere} waits: for a round trip and a delayed acknowledgement. */
  Duration probeTime() {
    return timeout.multipliedBy(5).dividedBy(12);
  }

  /** That of the slowest process of the group, as far as is known. */
  int slowdown() {
    return pulses.values().stream().map(Pulse::slowdown).reduce(ownSlowdown(), Math::max);
  }

  /** How many times slower than this process that seat was when it was last heard. */
  int slowdownOf(int seat) {
    Pulse last = pulses.get(seat);
    return last == null ? 1 : Math.max(1, last.slowdown() / ownSlowdown());
  }

  int ownSlowdown() {
    return Math.min(health.slowdown(), Pulse.MOST_SLOWDOWN);
  }

  /** Whether its pulses say that it is not {@linkplain Pulse#isReady ready}, even if it is warm. */
  void setSpared(boolean spared) {
    isSpared = spared;
  }

  /** See {@link LeaderStrain#wasStarvedLately}. */
  void setStarvedLately(boolean was) {
    wasStarvedLately = was;
  }

  /** Whether that seat was warm and had room when it last said, and this one lacks either. */
  boolean wouldLeadBetter(int seat) {
    Pulse last = pulses.get(seat);
    return last != null && last.isWarmAndHasRoom() && !own(0).isWarmAndHasRoom();
  }

  /**
   * Whether an election is still left to that seat. Ratis's own timer may run out meanwhile. The
   * {@link ElectionTimer} waits at least as long.
   */
  boolean hasFirstChance(int seat, long silenceNanos) {
    return silenceNanos < timeout.toNanos() * 7 / 4 && wouldLeadBetter(seat);
  }

  /** See {@link Pulse#keepsUp}. */
  void keepsUpWhile(BooleanSupplier does) {
    keepsUp = does;
  }

  int ownSteadySlowdown() {
    return health.steadySlowdown();
  }

  /** For how long a seat that {@link #isThere} may be silent. */
  Duration longestSilence() {
    return silenceWith(slowdown());
  }

  /** The same for the replies of one seat, which a third that is starved does not delay. */
  Duration longestSilenceOf(int seat) {
    return silenceWith(ownSlowdown() * slowdownOf(seat));
  }

  private Duration silenceWith(int slowdown) {
    return timeout.multipliedBy(Math.max(LEAST_STRETCH, slowdown));
  }

  /**
   * Whether a leader has sent no entries for too long, whatever its machine says. A starved one
   * still gives a pulse now and then, and one behind a narrow link some bytes. One that gives
   * neither for longer than a collection could take is frozen.
   *
   * @param mayBeOnTheirWay whether the link may still hold entries back
   */
  boolean isOverdue(int seat, long silenceNanos, BooleanSupplier mayBeOnTheirWay) {
    Long heard = heardNanos.get(seat);
    long stillNanos = Math.min(silenceNanos, peers.linkDelay().stillNanos(seat));
    if (heard != null) {
      stillNanos = Math.min(stillNanos, System.nanoTime() - heard);
    }
    int stretch = Math.max(LEAST_STRETCH, Math.ceilDiv(slowdown(), COLLECTIONS_IN_A_TIMEOUT));
    return stillNanos > stretch * timeout.toNanos()
        || (silenceNanos > longestSilence().toNanos() && !mayBeOnTheirWay.getAsBoolean());
  }

  /** Whether a leader that is not overdue has been so only thanks to its link for too long. */
  boolean isItsLinkTooSlow(int seat, long silenceNanos) {
    return silenceNanos > longestSilence().toNanos()
        && linkPatience.runsOut(seat, silenceNanos, System.nanoTime());
  }

  /** Whether a leader's link is narrow and moving, and should still be waited for. */
  boolean bearsWithItsLink(int seat) {
    return linkPatience.bearsWith(seat, System.nanoTime()) && hasJustSentBytes(seat);
  }

  boolean wasSeatZerosLinkTooSlow() {
    return linkPatience.doesSeatZeroRest(System.nanoTime());
  }

  /** Completes once a leader has had the time to send a heartbeat, and that has had to arrive. */
  CompletableFuture<?> allowForAHeartbeat(int seat) {
    return peers.linkDelay().allow(seat, timeout);
  }

  /** Keeps the others told while anybody is slowed down, since later it may be unable to. */
  void review() {
    int worst = Math.max(toldSlowdown, slowdown());
    int timeouts =
        worst > ProcessHealth.MOST_SLOWDOWN_WITH_ROOM
            ? TIMEOUTS_BETWEEN_PULSES
            : TIMEOUTS_BETWEEN_PULSES_WITH_ROOM;
    boolean isDue = System.nanoTime() - toldNanos > timeouts * timeout.toNanos();
    if (ownSlowdown() > toldSlowdown || (isDue && worst > 1)) {
      toldNanos = System.nanoTime();
      toldSlowdown = ownSlowdown();
      for (int seat : peers.others()) {
        var _ = send(seat).thenAccept(reply -> note(seat, reply));
      }
    }
  }

  Pulse ask(int seat) throws IOException {
    return peers.await(seat, send(seat), reply -> note(seat, reply));
  }

  /** Whether the seat gives an answer that will do, or none while its machine or link is alive. */
  boolean isThere(int seat, Predicate<Pulse> willDo) {
    CompletableFuture<?> last = lastProbes.get(seat);
    if (last != null && !last.isDone() && hasJustSentBytes(seat)) {
      return true; // Another pulse would only queue behind that one.
    }
    CompletableFuture<Boolean> answer = send(seat).thenApply(it -> willDo.test(note(seat, it)));
    lastProbes.put(seat, answer);
    return answer
        .applyToEither(
            health
                .isAcknowledgedBy(peers.group().seats().get(seat), probeTime())
                .thenApply(is -> is || hasJustSentBytes(seat)),
            it -> it)
        .exceptionally(_ -> false)
        .join();
  }

  private boolean hasJustSentBytes(int seat) {
    return peers.linkDelay().stillNanos(seat) < timeout.toNanos();
  }

  byte[] serve(int sender, ByteReader request, long termLed) {
    var _ = note(sender, request);
    ByteWriter out = new ByteWriter(16);
    own(termLed).write(out);
    return out.toByteArray();
  }

  CompletableFuture<ByteReader> send(int seat) {
    return peers.send(seat, Peers.Call.PULSE, own(0)::write);
  }

  CompletableFuture<byte[]> sendWithoutTimeout(int seat) {
    return peers.sendWithoutTimeout(seat, Peers.Call.PULSE, own(0)::write);
  }

  private Pulse own(long termLed) {
    return new Pulse(
        ownSlowdown(),
        keepsUp.getAsBoolean() && !wasStarvedLately,
        health.isWarm() && !isSpared,
        termLed);
  }

  private Pulse note(int seat, ByteReader message) {
    Pulse pulse = Pulse.read(message);
    heardNanos.put(seat, System.nanoTime());
    pulses.put(seat, pulse);
    return pulse;
  }
}
