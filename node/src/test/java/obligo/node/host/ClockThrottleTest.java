package obligo.node.host;

import static obligo.node.host.ClockThrottle.BURST_EPOCHS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import obligo.golden.KnownBug;
import obligo.model.Epochs;
import obligo.node.host.ClockThrottle.Reach;
import org.junit.jupiter.api.Test;

/** Node 0, or a hub, among three nodes. Time moves an epoch at a time. */
class ClockThrottleTest {
  private static final int HUB = 3;
  private static final long FAR = 100_000;

  private long now;
  private long started;
  private int questions;
  private boolean epochsAreTimes;
  private LongSupplier own = () -> FAR;
  private Supplier<CompletableFuture<Reach>> others = () -> open(now);

  @Test
  void aLedgerThatKeepsTimeIsNeverHeldAndAsksNobody() {
    ClockThrottle throttle = throttle(0);
    own = () -> now;
    others = () -> open(0);

    while (now < 1000) {
      assertThat(run(throttle, 1)).isEqualTo(now);
    }
    assertThat(questions).isZero();
  }

  @Test
  void aLedgerThatIsAheadIsFollowedAtTheOthersPace() {
    for (int participant : new int[] {0, HUB}) {
      ClockThrottle throttle = throttle(participant);

      assertThat(run(throttle, 2000)).isBetween(now, now + 3 * BURST_EPOCHS);
      assertThat(throttle.isHolding()).isTrue();
    }
  }

  @Test
  void aLedgerThatCatchesUpWithTheOthersIsLetThroughAtOnce() {
    others = () -> open(FAR);

    assertThat(run(throttle(0), 1)).isEqualTo(FAR);
  }

  @Test
  void closedLedgersHoldNobodyBack() {
    others = () -> CompletableFuture.completedFuture(new Reach(5, true));

    assertThat(run(throttle(HUB), 1)).isEqualTo(FAR);
  }

  @Test
  void silentOrUnreachableLedgersHoldNobodyBackForMoreThanASecond() {
    others = () -> open(5);
    assertThat(run(throttle(0), 12)).isEqualTo(FAR);

    started = 0;
    others = () -> CompletableFuture.failedFuture(new IOException("down"));
    assertThat(run(throttle(HUB), 12)).isEqualTo(FAR);
  }

  @Test
  void ledgersThatHaveLongBeenSendingMayPauseForLonger() {
    ClockThrottle throttle = throttle(0);
    run(throttle, 300);
    others = () -> open(300);

    assertThat(run(throttle, 200)).isLessThan(1000);
    assertThat(run(throttle, 200)).isEqualTo(FAR);
  }

  /** A change of rules begins after the last epoch that any owner has started. */
  @Test
  @KnownBug(value = "U8", fails = "to be less than: 420L")
  void aLeapDuringASilenceDoesNotLeaveItsOwnerFarAheadOnceTheOthersSendAgain() {
    ClockThrottle throttle = throttle(0);
    others = () -> open(5);
    run(throttle, 20);
    others = () -> open(now);

    assertThat(run(throttle, 100)).isLessThan(now + 3 * BURST_EPOCHS);
  }

  @Test
  void norDoesItIfEpochsAreTimesOfDay() {
    epochsAreTimes = true;
    others = () -> open(5);
    for (int participant : new int[] {0, HUB}) {
      assertThat(run(throttle(participant), 2_000)).isBetween(now, now + 3 * BURST_EPOCHS);
    }
  }

  @Test
  void thePastIsStillFedAloneThenAndLedgersThatAgreeOutvoteTheClock() {
    epochsAreTimes = true;
    others = () -> open(FAR);
    assertThat(run(throttle(0), 1)).isEqualTo(FAR);

    started = 0;
    now = FAR;
    others = () -> open(5);
    assertThat(run(throttle(0), 12)).isEqualTo(FAR);
  }

  /** As after an outage, beside sources that seal an hour later than this one. */
  @Test
  void ledgersThatStayBehindTheTimeOfDayKeepNobodyFromIt() {
    epochsAreTimes = true;
    now = FAR;
    own = () -> now;
    others = () -> open(now - 36_000);
    assertThat(run(throttle(0), 20)).isEqualTo(now);
  }

  @Test
  @KnownBug(value = "lagging ledgers", fails = "epochs started")
  void nonePutsOffABacklogThatHasTakenRealTimeEither() {
    ClockThrottle throttle = throttle(0);
    own = () -> now > 400 && now < 720 ? 400 : now;
    others = () -> open(Math.max(0, now - 350));

    assertThat(run(throttle, 1_000)).as("epochs started").isEqualTo(now);
  }

  @Test
  void ledgersThatAreCatchingUpStillSetThePace() {
    epochsAreTimes = true;
    now = FAR;
    others = () -> open((now - FAR) * 10);
    assertThat(run(throttle(0), 100)).isLessThan(1000 + 3 * BURST_EPOCHS);
  }

  private ClockThrottle throttle(int participant) {
    return new ClockThrottle(
        participant,
        3,
        100,
        () -> now * 100,
        () -> epochsAreTimes ? now : Epochs.FOREVER,
        (node, _) -> {
          questions++;
          return node == 0 ? open(own.getAsLong()) : others.get();
        });
  }

  /** Returns how far the owner has come. */
  private long run(ClockThrottle throttle, int epochs) {
    for (int i = 0; i < epochs; i++) {
      now++;
      started = Math.max(started, throttle.allow(started, own.getAsLong()));
    }
    return started;
  }

  private static CompletableFuture<Reach> open(long next) {
    return CompletableFuture.completedFuture(new Reach(next, false));
  }
}
