package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every pair of sets over six epochs, against the definitions. */
class EpochSetTest {
  private static final int EPOCHS = 6;
  private static final int SETS = 1 << EPOCHS;

  @Test
  void untilAndSinceAgreeWithTheirDefinitions() {
    for (int pair = 0; pair < SETS * SETS; pair++) {
      int hold = pair / SETS;
      int goal = pair % SETS;
      for (int window = 0; window < 9; window++) {
        int from = window / 3;
        int to = from + window % 3;
        assertThat(set(hold).until(from, to, set(goal)))
            .isEqualTo(
                where(
                    t ->
                        IntStream.rangeClosed(t + from, t + to)
                            .anyMatch(j -> has(goal, j) && hasAll(hold, t, j - 1))));
        assertThat(set(hold).since(from, to, set(goal)))
            .isEqualTo(
                where(
                    t ->
                        IntStream.rangeClosed(t - to, t - from)
                            .anyMatch(j -> has(goal, j) && hasAll(hold, j + 1, t))));
      }
    }
  }

  @Test
  void unionIntersectionAndDifferenceAgreeWithBits() {
    for (int pair = 0; pair < SETS * SETS; pair++) {
      int left = pair / SETS;
      int right = pair % SETS;
      assertThat(set(left).union(set(right))).isEqualTo(set(left | right));
      assertThat(set(left).intersection(set(right))).isEqualTo(set(left & right));
      assertThat(set(left).without(set(right))).isEqualTo(set(left & ~right));
    }
  }

  @Test
  void aRunWithoutEndKeepsNoneWhenItIsShifted() {
    assertThat(EpochSet.of(10, FOREVER).seenWithin(2, 4)).isEqualTo(EpochSet.of(6, FOREVER));
    assertThat(EpochSet.ALL.until(3, FOREVER, EpochSet.of(10, FOREVER))).isEqualTo(EpochSet.ALL);
  }

  private static EpochSet set(int bits) {
    return where(epoch -> has(bits, epoch));
  }

  private static EpochSet where(IntPredicate holds) {
    EpochSet.Builder epochs = new EpochSet.Builder();
    IntStream.range(0, 2 * EPOCHS).filter(holds).forEach(epoch -> epochs.add(epoch, epoch + 1L));
    return epochs.build();
  }

  private static boolean has(int bits, int epoch) {
    return epoch >= 0 && (bits >> epoch & 1) == 1;
  }

  private static boolean hasAll(int bits, int first, int last) {
    return IntStream.rangeClosed(first, last).allMatch(epoch -> has(bits, epoch));
  }
}
