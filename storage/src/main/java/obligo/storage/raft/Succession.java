package obligo.storage.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import obligo.storage.ControlLog;
import obligo.storage.ReplicaStatus.Phase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a leader gives up its lead: when it is stuck, cut off, unfit or about to stop, when
 * its disk {@linkplain DiskLag lags}, when it is under {@linkplain LeaderStrain strain} and another
 * seat is far less starved, or when seat 0 is fit again, is warm and has room.
 */
final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
  private static final int STEADY_IN_ELECTION_TIMEOUTS = 8;

  /** A stand-in may be behind just because its process has more than its own work. */
  private static final int CATCHING_UP_IN_ELECTION_TIMEOUTS = 100;

  private static final int MAX_LAG_ENTRIES = 8;
  private static final int TURNS = 512;
  private static final int TURNS_IN_ELECTION_TIMEOUT = 6;

  /**
   * Multiples of the golden ratio, less their whole parts, are spread evenly however many they are.
   */
  private static final double GOLDEN_RATIO = 1.618033988749895;

  /** How a leader that is not seat 0 is doing. */
  record StandIn(long ledNanos, int slowdown, boolean isCatchingUp, boolean isBehind) {}

  private final Peers peers;
  private final long steadyNanos;
  private final long catchingUpNanos;
  private final long turnNanos;
  private final Stall stall = new Stall(System.nanoTime());
  private final LeaderStrain strain;
  private final DiskLag diskLag;
  private final Rest fromTheLastResort;
  private final AtomicBoolean isHandingOverForItsDisk = new AtomicBoolean();
  private final AtomicLong appliedByAFollower = new AtomicLong(-1);
  private CompletableFuture<?> askingWhatIsApplied = CompletableFuture.completedFuture(null);
  private long handBackFromNanos = System.nanoTime();
  private long termLed;
  private long leadsSinceNanos;

  Succession(Peers peers, Duration electionTimeout) {
    this.peers = peers;
    this.strain = new LeaderStrain(electionTimeout, System.nanoTime());
    this.fromTheLastResort = new Rest(electionTimeout, System.nanoTime());
    this.diskLag =
        new DiskLag(electionTimeout.dividedBy(ReplicaSupervisor.ROUNDS_IN_ELECTION_TIMEOUT));
    this.steadyNanos = STEADY_IN_ELECTION_TIMEOUTS * electionTimeout.toNanos();
    this.turnNanos = electionTimeout.toNanos() / TURNS_IN_ELECTION_TIMEOUT;
    this.catchingUpNanos = CATCHING_UP_IN_ELECTION_TIMEOUTS * electionTimeout.toNanos();
  }

  /** It touches no file, and has a thread to itself, so it goes on while the disk hangs. */
  void stepDownIfStuck(Member member, boolean isDiskSlow) throws IOException {
    Optional<LeaderTerm> leaderTerm = member.leaderTerm();
    member
        .timeout()
        .allowForSlowFollowers(
            member.termLed() == 0 ? Duration.ZERO : peers.detector().longestSilence());
    member.allowForNarrowLinks();
    boolean isCutOff = isCutOff(member);
    boolean isStuck = isStuck(member, leaderTerm) || isCutOff;
    if (isStuck) {
      leaderTerm.ifPresent(
          held -> held.end(isCutOff ? "it heard no majority" : "it commits nothing"));
    }
    member.reviewLeadership();
    if (member.leadsInVain() || (isStuck && member.awaitsItsFirstEntry())) {
      member.handOver(OptionalInt.empty());
    } else if (diskLag.review(member.races()) && !isHandingOverForItsDisk.getAndSet(true)) {
      // A handover may itself wait for that disk.
      Replica.threads("handover", peers)
          .newThread(() -> handOverForItsDisk(member, isDiskSlow))
          .start();
    }
  }

  /** One that rests has tried this before, and so does not pass the lead round for ever. */
  private void handOverForItsDisk(Member member, boolean isDiskSlow) {
    try {
      if (strain.isResting(System.nanoTime())
          ? handToAWarmOne(member) || (isDiskSlow && handOverAsALastResort(member))
          : handToAnyFit(member)) {
        LOG.warn("{} saved far more slowly than both its followers", peers);
        strain.noteHandedOver(System.nanoTime());
        peers.detector().setSpared(true);
      }
    } catch (RuntimeException e) {
      member.fail(e);
    } finally {
      isHandingOverForItsDisk.set(false);
    }
  }

  /** The heir may rest too. So this is done once, and then not for a time that doubles. */
  private boolean handOverAsALastResort(Member member) {
    boolean handsOver = !fromTheLastResort.lasts(System.nanoTime()) && handToAny(member, _ -> true);
    if (handsOver) {
      fromTheLastResort.begin(System.nanoTime());
    }
    return handsOver;
  }

  void review(Member member, boolean fitToLead, boolean isDiskSlow) {
    member.reviewLeadership();
    boolean isStrained = strain.review(signsOf(member), System.nanoTime());
    if (!fitToLead) {
      boolean _ = handToAnyFit(member);
    } else if (isStrained
        && handToAny(
            member, heir -> strain.couldRelieve(heir, peers.detector().ownSteadySlowdown()))) {
      LOG.warn(
          "{} was far behind, since its process is short of cores or its monitor hangs", peers);
      strain.noteRelieved(System.nanoTime());
    } else if (peers.seat() != 0) {
      handBackIfDue(member);
    }
    peers.detector().setStarvedLately(strain.wasStarvedLately(System.nanoTime()));
    peers.detector().setSpared(isDiskSlow || strain.isResting(System.nanoTime()));
  }

  private void handBackIfDue(Member member) {
    var self =
        new StandIn(
            member.leaderTerm().map(LeaderTerm::ageNanos).orElse(0L),
            peers.detector().ownSlowdown(),
            member.isHostCatchingUp(),
            strain.isBehind());
    if (isTimeToHandBack(self.ledNanos(), self.isCatchingUp())
        && isSteady(member, 0, steadyNanos)
        && doLinksAllowHandingBack(member)) {
      boolean _ =
          handTo(member, 0, heir -> hasItsTurn(isWorthHandingBack(heir, self), System.nanoTime()));
    } else {
      putOffHandingBack(0, System.nanoTime());
    }
  }

  /** A handover would drop a long command that is on its way. */
  private boolean doLinksAllowHandingBack(Member member) {
    return !peers.detector().wasSeatZerosLinkTooSlow()
        && !(signsOf(member).uncommitted().toNanos() > steadyNanos
            && member.awaitsEntriesOnTheirWay());
  }

  /**
   * All stand-ins see a machine gain room in the same second, and their replays together would fill
   * it again. So each that has had to wait goes on waiting for a time of its own.
   */
  boolean hasItsTurn(boolean isWorthIt, long nowNanos) {
    if (!isWorthIt) {
      putOffHandingBack(
          (long) (peers.group().participant() * GOLDEN_RATIO % 1 * steadyNanos), nowNanos);
    }
    return isWorthIt && nowNanos - handBackFromNanos >= 0;
  }

  /**
   * A large cluster's machine or site has many leads, and each new monitor makes all others ask it
   * again. So leads go back in the order of their numbers, ten a second, and only if all has stayed
   * well until then.
   */
  void putOffHandingBack(long leastNanos, long nowNanos) {
    int participant = peers.group().participant();
    int turn = participant == ControlLog.GROUP ? 0 : participant % TURNS;
    handBackFromNanos = nowNanos + Math.max(turn * turnNanos, leastNanos);
  }

  private LeaderStrain.Signs signsOf(Member member) {
    Optional<LeaderTerm> led = member.leaderTerm();
    return new LeaderStrain.Signs(
        led.isPresent(),
        member.hostTimeInStep(),
        led.map(LeaderTerm::longestWait).orElse(Duration.ZERO),
        peers.detector().ownSteadySlowdown());
  }

  boolean isBehind() {
    return strain.isBehind();
  }

  boolean isHostHung() {
    return strain.isHung();
  }

  /** Returns whether a handover has begun. A seat that is warm and has room comes first. */
  boolean handToAnyFit(Member member) {
    return handToAWarmOne(member) || handToAny(member, _ -> true);
  }

  boolean handToAWarmOne(Member member) {
    return handToAny(member, Pulse::isWarmAndHasRoom);
  }

  private boolean handToAny(Member member, Predicate<Pulse> willDo) {
    return peers.others().stream().anyMatch(it -> handTo(member, it, willDo));
  }

  /**
   * A handover costs a replay, which must not fall to a process that could not keep up. Where all
   * machines are full for good, a stand-in that keeps up shows that one like it would too.
   */
  boolean isWorthHandingBack(Pulse heir, StandIn self) {
    boolean wouldDoAsWell =
        self.isCatchingUp()
            ? heir.isFarQuickerThan(self.slowdown())
            : heir.isAboutAsQuickAs(self.slowdown());
    return heir.isReady()
        && (heir.keepsUp() || self.isBehind())
        && (heir.hasRoom() || (self.ledNanos() > catchingUpNanos && wouldDoAsWell));
  }

  /** Whether a stand-in that has led for so long gives the lead back, if seat 0 is fit. */
  boolean isTimeToHandBack(long ledNanos, boolean isCatchingUp) {
    return ledNanos > (isCatchingUp ? catchingUpNanos : steadyNanos);
  }

  /** Ratis notices neither its own hung disk nor, as long as it is busy, that it is cut off. */
  private boolean isStuck(Member member, Optional<LeaderTerm> leaderTerm) {
    long stallNanos =
        stall.review(
            leaderTerm.map(LeaderTerm::isWaiting).orElseGet(member::awaitsItsFirstEntry)
                && !member.awaitsEntriesOnTheirWay(),
            member.applied().getIndex(),
            () -> cpuNanosUnlessOvertaken(member),
            System.nanoTime());
    long stuckNanos = Math.min(stallNanos, leaderTerm.map(LeaderTerm::ageNanos).orElse(stallNanos));
    return !peers.alone() && Duration.ofNanos(stuckNanos).toMillis() > peers.patienceMs();
  }

  /** Work on an entry is no excuse once a follower has shown that it can be done. */
  private OptionalLong cpuNanosUnlessOvertaken(Member member) {
    OptionalLong cpuNanos = member.cpuNanosIfApplying();
    if (cpuNanos.isPresent() && askingWhatIsApplied.isDone()) {
      askingWhatIsApplied =
          CompletableFuture.allOf(
              peers.others().stream()
                  .map(this::askWhatIsApplied)
                  .toArray(CompletableFuture[]::new));
    }
    return appliedByAFollower.get() > member.applied().getIndex() ? OptionalLong.empty() : cpuNanos;
  }

  private CompletableFuture<?> askWhatIsApplied(int seat) {
    return peers
        .send(seat, Peers.Call.STANDING, _ -> {})
        .thenApply(
            in -> appliedByAFollower.accumulateAndGet(Standing.read(in).applied(), Math::max));
  }

  private boolean isCutOff(Member member) {
    long usualMs = member.timeout().longestUsualMs();
    long term = member.termLed();
    if (term != termLed) {
      termLed = term;
      leadsSinceNanos = System.nanoTime();
    }
    return term != 0
        && Duration.ofNanos(System.nanoTime() - leadsSinceNanos).toMillis() > usualMs
        && member.hearsNoFollowerFor(usualMs)
        && peers.others().stream().noneMatch(seat -> peers.detector().isThere(seat, _ -> true));
  }

  private boolean handTo(Member member, int seat, Predicate<Pulse> willDo) {
    try {
      if (isFit(member, seat, willDo)) {
        LOG.info("{} hands the lead to seat {}", peers, seat);
        member.handOver(OptionalInt.of(seat));
        return true;
      }
    } catch (IOException e) {
      LOG.debug("{} could not hand over to seat {}", peers, seat, e);
    }
    return false;
  }

  private static boolean isSteady(Member member, int seat, long forNanos) {
    return member.senderTo(seat).filter(sender -> sender.isSteadyFor(forNanos)).isPresent();
  }

  private boolean isFit(Member member, int seat, Predicate<Pulse> willDo) throws IOException {
    if (member.leaderTerm().isEmpty()
        || !isSteady(member, seat, 0)
        || !willDo.test(peers.detector().ask(seat))) {
      return false;
    }
    long applied = member.applied().getIndex();
    Standing heir = Standing.ask(peers, seat);
    return heir.phase() == Phase.FOLLOWING
        && heir.fitToLead()
        && heir.applied() >= applied - MAX_LAG_ENTRIES;
  }
}
