package obligo.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class TokenWatchTest {
  private static final long OLD = 1;
  private static final long OTHER_OLD = 2;
  private static final long NEW = 3;
  private static final long OTHER_NEW = 4;
  private static final LongPredicate NONE = _ -> false;
  private static final LongPredicate THE_OLD = token -> token < NEW;

  private final TokenWatch watch = new TokenWatch();

  @Test
  void onlyAWriterThatStillUsedTheTokenIsLockedOut() {
    post("retired", NONE, OLD);
    List.of("stuck", "rotated", "left", "quick").forEach(it -> watch.posted(it, OLD, NONE, 61_000));
    assertThat(watch.posted("rotated", NEW, NONE, 61_000)).isFalse();
    watch.left("left");
    assertThat(watch.posted("quick", NEW, THE_OLD, 61_000)).isTrue();
    assertThat(watch.newlyLockedOut(THE_OLD, 61_000)).containsExactly("stuck");
    assertThat(watch.newlyLockedOut(THE_OLD, 62_000)).isEmpty();
    assertThat(watch.isLockedOut("quick")).isFalse();
  }

  @Test
  void eachTokenThatIsLostAtOneAddressNeedsANewOne() {
    post("host", NONE, OLD, OTHER_OLD, OLD, OTHER_OLD);
    post("host2", NONE, NEW);
    post("host", THE_OLD, NEW, NEW);
    assertThat(watch.newlyLockedOut(THE_OLD, 600_000)).isEmpty();
    assertThat(watch.isLockedOut("host")).isTrue();
    assertThat(watch.isLockedOut("host2")).isFalse();
    assertThat(watch.posted("host", OTHER_NEW, THE_OLD, 600_000)).isFalse();
    assertThat(watch.isLockedOut("host")).isFalse();
  }

  @Test
  void aRefusalCountsOnlyForATokenThatItsWriterWasUsing() {
    post("w", NONE, OLD);
    assertThat(watch.isLostBy(new RefusedToken("w", false, NEW), 0)).isFalse();
    assertThat(watch.isLostBy(new RefusedToken("thief", true, OLD), 0)).isFalse();
    assertThat(watch.isLostBy(new RefusedToken("w", false, OLD), 0)).isTrue();
    assertThat(watch.isLockedOut("w")).isTrue();
    post("w", NONE, OLD);
    assertThat(watch.isLockedOut("w")).as("another process still takes it").isFalse();
  }

  @Test
  void aSharedTokenCountsWhileItsAddressSendsItAndUntilItIsGivenUp() {
    post("host", NONE, OLD);
    post("host", THE_OLD, NEW);
    var refusal = new RefusedToken("host", true, OLD);
    assertThat(watch.isStillSent(new RefusedToken("host", false, OLD), 0)).isFalse();
    assertThat(watch.isStillSent(refusal, 50_000)).isTrue();
    assertThat(watch.isStillSent(refusal, 100_000)).isTrue();
    watch.forgetLost();
    assertThat(watch.isStillSent(refusal, 100_000)).isFalse();
  }

  @Test
  void aTokenThatWasSavedUnderItsWritersBareNameIsInUse() {
    watch.byWriter.put("w", OLD);
    assertThat(watch.newlyLockedOut(THE_OLD, 0)).containsExactly("w");
    post("w", THE_OLD, NEW);
    assertThat(watch.isLockedOut("w")).isFalse();
    assertThat(watch.newlyLockedOut(THE_OLD, 0)).isEmpty();
  }

  private void post(String writer, LongPredicate isRevoked, long... tokens) {
    for (long token : tokens) {
      var _ = watch.posted(writer, token, isRevoked, 0);
    }
  }
}
