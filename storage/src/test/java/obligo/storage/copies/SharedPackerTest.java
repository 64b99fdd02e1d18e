package obligo.storage.copies;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import obligo.model.BadInput;
import org.junit.jupiter.api.Test;

class SharedPackerTest {
  private LongSupplier clock = () -> 0;
  private final SharedPacker packer = new SharedPacker(null, () -> clock.getAsLong());
  private final Follower first = new Follower();
  private final Follower second = new Follower();
  private int packings;
  private int sentPlain;

  private final class Follower {
    int slowdown = 1;
    final SharedPacker.Feed feed = packer.newFeed(() -> slowdown);
    Unpacker unpacker = new Unpacker();
    long next;

    byte[] packNext() {
      long index = next++;
      return feed.pack(
          index,
          () -> {
            packings++;
            return entry(index);
          });
    }

    void take(int count) {
      for (int i = 0; i < count; i++) {
        byte[] packed = packNext();
        sentPlain += (packed[0] & 3) == Packer.Form.PLAIN.ordinal() ? 1 : 0;
        assertThat(unpacker.unpack(next - 1, packed)).isEqualTo(entry(next - 1));
      }
    }

    void restartAt(long index) {
      next = index;
      unpacker = new Unpacker();
      feed.beginAfresh();
    }
  }

  @Test
  void anEntryIsPackedOnceForBothFollowers() {
    first.take(10);
    second.take(20);
    first.take(10);

    assertThat(packings).isEqualTo(20);
  }

  @Test
  void aFollowerThatAlwaysTrailsJoinsTheSharedStreamAgain() {
    first.take(30_000);
    second.restartAt(5);
    second.take(29_990);
    takeInTurn(10);

    packings = 0;
    takeInTurn(100);

    assertThat(packings).isEqualTo(100);
  }

  @Test
  void aFollowerThatHasMissedAnEntryOrForgottenAllRefusesTheNext() {
    first.take(3);
    var _ = first.packNext();
    byte[] fifth = first.packNext();

    for (Unpacker unpacker : List.of(first.unpacker, new Unpacker())) {
      assertThatThrownBy(() -> unpacker.unpack(4, fifth)).hasMessageContaining("did not come");
    }
  }

  @Test
  void anEntryOfAnotherStreamIsRefusedThoughItsIndexFits() {
    first.take(3);
    var other = new Packer(null);
    var _ = other.pack(entry(2));

    assertThatThrownBy(() -> first.unpacker.unpack(3, other.pack(entry(3))))
        .isInstanceOf(BadInput.class);
  }

  @Test
  void followersMayLagRestartAndSkipAtWill() {
    lagRestartAndSkip();
  }

  @Test
  void soMayTheyWhileTheLeaderIsShortOfTimeNowAndThen() {
    var random = new Random(2);
    var nanos = new AtomicLong();
    // Now and then a tenth of a second passes, while an entry is packed or between two.
    clock = () -> nanos.addAndGet(random.nextInt(4) == 0 ? 100_000_000 : 0);

    lagRestartAndSkip();

    assertThat(sentPlain).isGreaterThan(1000);
  }

  @Test
  void aStarvedFollowerCostsTheOtherNoBytesWhetherItKeepsUpOrIsGone() {
    packForAFiftiethOfTheTime();
    second.slowdown = 25;

    takeInTurn(500);
    first.take(500);

    assertThat(sentPlain).isZero();
  }

  @Test
  void itIsSparedOnceItHasFallenOutOfStep() {
    packForAFiftiethOfTheTime();
    second.slowdown = 25;
    first.restartAt(1000);
    first.take(1);

    second.take(500);

    assertThat(sentPlain).isGreaterThan(300);
  }

  @Test
  void bothAreSparedIfBothAreStarved() {
    packForAFiftiethOfTheTime();
    first.slowdown = 25;
    second.slowdown = 25;

    takeInTurn(500);

    assertThat(sentPlain).isGreaterThan(600);
  }

  /** An entry comes each 100 ms. The clock is read again only once it is packed, 2 ms later. */
  private void packForAFiftiethOfTheTime() {
    var lastRead = new AtomicLong(-1);
    clock =
        () -> packings * 100_000_000L + (lastRead.getAndSet(packings) == packings ? 2_000_000 : 0);
  }

  private void lagRestartAndSkip() {
    var random = new Random(1);
    for (int step = 0; step < 20_000; step++) {
      Follower follower = random.nextBoolean() ? first : second;
      long near = (random.nextBoolean() ? first : second).next + random.nextInt(21) - 10;
      switch (random.nextInt(20)) {
        case 0 -> follower.restartAt(Math.max(0, near));
        case 1 -> follower.next = Math.max(0, near);
        default -> follower.take(random.nextInt(4));
      }
    }
  }

  private void takeInTurn(int count) {
    for (int i = 0; i < count; i++) {
      first.take(1);
      second.take(1);
    }
  }

  private static byte[] entry(long index) {
    return ("entry " + index).getBytes(UTF_8);
  }
}
