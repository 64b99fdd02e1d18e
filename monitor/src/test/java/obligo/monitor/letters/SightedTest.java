package obligo.monitor.letters;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SightedTest {
  @Test
  void aRankSkipsWhatHasBeenSighted() {
    Sighted sighted = new Sighted();
    sighted.begin(100);
    sighted.add(new long[] {0, 2, 70});

    assertThat(sighted.ranksOf(new long[] {1, 3, 99})).containsExactly(0, 1, 96);
    assertThat(sighted.ranksOf(new long[] {1, 2})).isNull();
    assertThat(sighted.ranksOf(new long[] {1, 1})).isNull();
  }

  @Test
  void ranksLeadBackToTheirAgesHoweverMuchIsForgotten() {
    for (int seed = 0; seed < 40; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Sighted sighted = new Sighted();
      long serials = 1;
      int ranked = 0;
      for (int letter = 0; letter < 300; letter++) {
        serials += random.nextInt(1 << random.nextInt(1 + seed / 2));
        sighted.begin(serials);
        long span = Math.min(serials, 1L << random.nextInt(22));
        long[] ages = random.longs(random.nextInt(1, 9), 0, span).sorted().toArray();
        long[] ranks = sighted.ranksOf(ages);
        if (ranks != null) {
          ranked++;
          assertThat(ranks).as("seed %d", seed).isSorted().doesNotHaveDuplicates();
          assertThat(sighted.agesOf(ranks)).as("seed %d", seed).isEqualTo(ages);
        }
        sighted.add(ages);
      }
      assertThat(seed < 10 || ranked > 30).as("seed %d ranked some", seed).isTrue();
    }
  }
}
