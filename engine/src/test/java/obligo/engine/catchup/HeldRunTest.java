package obligo.engine.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HeldRunTest {
  @Test
  void entriesComeBackInOrderHoweverFarApartTheyAre() {
    var random = new SplittableRandom(1);
    var run = new HeldRun(0);
    var expected = new ArrayDeque<Integer>();
    for (int step = 0; step < 20_000 || !expected.isEmpty(); step++) {
      if (step < 20_000 && (expected.isEmpty() || random.nextInt(5) < 3)) {
        expected.add(random.nextInt(random.nextInt(4) == 0 ? Integer.MAX_VALUE : 260));
        run.add(expected.getLast());
      } else {
        assertThat(run.take()).isEqualTo(expected.remove());
      }
      assertThat(run.size()).isEqualTo(expected.size());
    }
    assertThat(run.bytes()).isZero();
  }
}
