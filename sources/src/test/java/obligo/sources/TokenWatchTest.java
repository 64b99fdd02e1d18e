package obligo.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongPredicate;
import obligo.sources.writers.RefusedToken;
import obligo.sources.writers.TokenWatch;
import org.junit.jupiter.api.Test;

class TokenWatchTest {
  private static final long OLD = 1;
  private static final long OTHER_OLD = 2;
  private static final long NEW = 3;
  private static final long OTHER_NEW = 4;

  private final TokenWatch watch = new TokenWatch();

  @Test
  void onlyAWriterThatStillUsedTheTokenIsLockedOut() {
    post("retired", _ -> false, OLD);
    List.of("stuck", "rotated", "left", "quick")
        .forEach(it -> watch.posted(it, OLD, _ -> false, 61_000));
    assertThat(watch.posted("rotated", NEW, _ -> false, 61_000)).isFalse();
    watch.left("left");
    assertThat(watch.posted("quick", NEW, this::isOld, 61_000)).isTrue();
    assertThat(watch.newlyLockedOut(this::isOld, 61_000)).containsExactly("stuck");
    assertThat(watch.newlyLockedOut(this::isOld, 62_000)).isEmpty();
    assertThat(watch.isLockedOut("quick")).isFalse();
  }

  @Test
  void eachTokenThatIsLostAtOneAddressNeedsANewOne() {
    post("host", _ -> false, OLD, OTHER_OLD, OLD, OTHER_OLD);
    post("host2", _ -> false, NEW);
    post("host", this::isOld, NEW, NEW);
    assertThat(watch.newlyLockedOut(this::isOld, 600_000)).isEmpty();
    assertThat(watch.isLockedOut("host")).isTrue();
    assertThat(watch.isLockedOut("host2")).isFalse();
    assertThat(watch.posted("host", OTHER_NEW, this::isOld, 600_000)).isFalse();
    assertThat(watch.isLockedOut("host")).isFalse();
  }

  @Test
  void aWriterThatHasAGoodTokenTooIsLockedOutOnlyByARefusal() {
    post("w", _ -> false, OLD, NEW, OLD, NEW, OLD);
    assertThat(watch.newlyLockedOut(this::isOld, 5000)).isEmpty();
    assertThat(watch.posted("w", NEW, this::isOld, 5000)).isFalse();
    assertThat(watch.isLockedOut("w")).isFalse();
    assertThat(watch.isLostBy(new RefusedToken("w", false, OLD), 6000)).isTrue();
    assertThat(watch.isLockedOut("w")).isTrue();
  }

  @Test
  void aNeighbourThatPostsSeldomReplacesNoLostToken() {
    post("host", _ -> false, NEW, OLD);
    assertThat(watch.posted("host", OLD, _ -> false, 60_000)).isFalse();
    assertThat(watch.newlyLockedOut(_ -> false, 70_000)).isEmpty();
    assertThat(watch.newlyLockedOut(this::isOld, 80_000)).containsExactly("host");
    assertThat(watch.posted("host", NEW, this::isOld, 90_000)).isFalse();
    assertThat(watch.isLockedOut("host")).isTrue();
    assertThat(watch.posted("host", OTHER_NEW, this::isOld, 90_000)).isFalse();
    assertThat(watch.isLockedOut("host")).isFalse();
  }

  @Test
  void norDoesOneWhoseAddressHasBeenQuietSince() {
    post("host", _ -> false, NEW);
    assertThat(watch.newlyLockedOut(_ -> false, 70_000)).isEmpty();
    assertThat(watch.posted("host", OLD, _ -> false, 75_000)).isFalse();
    assertThat(watch.newlyLockedOut(this::isOld, 80_000)).containsExactly("host");
    assertThat(watch.posted("host", NEW, this::isOld, 90_000)).isFalse();
    assertThat(watch.isLockedOut("host")).isTrue();
  }

  @Test
  void ofManyQuietAddressesTheLatestAreRememberedUntilTheirTokenIsRevoked() {
    for (int host = 999; host >= 100; host--) {
      assertThat(watch.posted("host" + host, OLD, _ -> false, 1000 - host)).isFalse();
    }
    assertThat(watch.newlyLockedOut(_ -> false, 70_000)).isEmpty();
    assertThat(watch.byWriter.view()).hasSize(200);
    assertThat(watch.byWriter.view().lastKey()).startsWith("host299 ");
    assertThat(watch.newlyLockedOut(this::isOld, 80_000)).isEmpty();
    assertThat(watch.byWriter.view()).isEmpty();
  }

  @Test
  void aRefusalCountsOnlyForATokenThatItsWriterWasUsing() {
    post("w", _ -> false, OLD);
    assertThat(watch.isLostBy(new RefusedToken("w", false, NEW), 0)).isFalse();
    assertThat(watch.isLostBy(new RefusedToken("thief", true, OLD), 0)).isFalse();
    assertThat(watch.isLostBy(new RefusedToken("w", false, OLD), 0)).isTrue();
    assertThat(watch.isLockedOut("w")).isTrue();
    post("w", _ -> false, OLD);
    assertThat(watch.isLockedOut("w")).as("another process still takes it").isFalse();
  }

  @Test
  void aSharedTokenCountsWhileItsAddressSendsItAndUntilItIsGivenUp() {
    post("host", _ -> false, OLD);
    post("host", this::isOld, NEW);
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
    assertThat(watch.newlyLockedOut(this::isOld, 0)).containsExactly("w");
    post("w", this::isOld, NEW);
    assertThat(watch.isLockedOut("w")).isFalse();
    assertThat(watch.newlyLockedOut(this::isOld, 0)).isEmpty();
  }

  private boolean isOld(long token) {
    return token < NEW;
  }

  private void post(String writer, LongPredicate isRevoked, long... tokens) {
    for (long token : tokens) {
      var _ = watch.posted(writer, token, isRevoked, 0);
    }
  }
}
