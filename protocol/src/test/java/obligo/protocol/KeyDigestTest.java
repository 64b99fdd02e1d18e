package obligo.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import obligo.golden.KnownBug;
import org.junit.jupiter.api.Test;

class KeyDigestTest {
  private final KeyDigest digest = new KeyDigest(7);

  private record Digest(long high, int low) {
    long series() {
      return KeyDigest.series(high, low);
    }
  }

  @Test
  void neighboursShareASeriesAndLieAsFarApartAsTheirNumbers() {
    Digest one = of("PA13-044163837");
    Digest other = of("PA13-044163840");

    assertThat(other.series()).isEqualTo(one.series());
    assertThat(other.low() - one.low()).isEqualTo(3);
    assertThat(of(901L, 6L).low() - of(900L, 5L).low()).isEqualTo((1 << 16) + 1);
  }

  /** The steps were worked out from this test's secret. */
  @Test
  @KnownBug(value = "K69", fails = "of a forged key")
  void whoeverKnowsTheSecretCannotMakeTwoKeysCollide() {
    int[] steps = {-28, -64, 17, 86, -7, 22, 25, -51, -45, 57, -70, 8, 109, -69, -88, -37};
    String key = "怀".repeat(800);
    char[] forged = key.toCharArray();
    for (int each = 0; each < steps.length; each++) {
      forged[49 * each + 21] = (char) (key.charAt(0) + steps[each]);
    }

    assertThat(of(new String(forged))).as("of a forged key").isNotEqualTo(of(key));
  }

  @Test
  void keysThatDifferOnlyInHowTheyAreSplitHaveDifferentDigests() {
    String digits = "9".repeat(18);
    List<Digest> texts =
        Stream.of("", "0", "00", "7", "07", "17", "a7", "a", "7a", "٧", digits, "9" + digits)
            .map(this::of)
            .toList();
    List<Digest> pairs =
        List.of(of(1L, 0L), of(0L, 1L), of(0L, 1L << 16), of(1L << 16, 0L), of(0L, -1L));

    assertThat(texts).doesNotHaveDuplicates();
    assertThat(pairs).doesNotHaveDuplicates();
    assertThat(List.of(of(0L), of(1L << 20), of(-1L), of((1L << 20) - 1))).doesNotHaveDuplicates();
  }

  @Test
  void soDoTextsThatAreDividedOrOrderedDifferentlyAndTheNumbersThatTheySpell() {
    assertThat(
            List.of(
                of("ab", "c"),
                of("a", "bc"),
                of("abc", ""),
                of("", "abc"),
                of("c", "ab"),
                of("ab\0", "c"),
                of("5"),
                of(5L)))
        .doesNotHaveDuplicates();
  }

  @Test
  void everyBitOfAKeyChangesBothPartsOfItsDigest() {
    for (int width = 1; width <= 6; width++) {
      List<Digest> all = new ArrayList<>();
      for (int bit = -1; bit < width * Long.SIZE; bit++) {
        Object[] key = Collections.nCopies(width, 0L).toArray();
        if (bit >= 0) {
          key[bit / Long.SIZE] = 1L << bit % Long.SIZE;
        }
        all.add(of(key));
      }
      assertThat(all).extracting(Digest::high).doesNotHaveDuplicates();
      assertThat(all).extracting(Digest::low).doesNotHaveDuplicates();
    }
  }

  @Test
  void anotherSecretGivesOtherDigests() {
    var other = new KeyDigest(8);
    other.word(7);
    other.finish();

    assertThat(other.high()).isNotEqualTo(of(7L).high());
    assertThat((int) other.low()).isNotEqualTo(of(7L).low());
  }

  @Test
  void digestsThatAreStoredNeverChange() {
    Digest ofEvent = of("hold-12", 5L);
    digest.beginKeyOfState();
    Digest ofState = of("hold-12", 5L);

    assertThat(ofEvent).isEqualTo(new Digest(-4647448823260791553L, -560642632));
    assertThat(ofState).isEqualTo(new Digest(-7495531100071141413L, -1443051464));
  }

  private Digest of(Object... values) {
    for (Object value : values) {
      if (value instanceof String text) {
        digest.text(text);
      } else {
        digest.word((Long) value);
      }
    }
    digest.finish();
    return new Digest(digest.high(), (int) digest.low());
  }
}
