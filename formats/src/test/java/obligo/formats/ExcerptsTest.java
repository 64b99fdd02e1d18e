package obligo.formats;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExcerptsTest {
  private static final String EMOJI = Character.toString(0x1F600);

  @Test
  void aCutFallsBetweenCharacters() {
    assertThat(Excerpts.of("a" + EMOJI + "b", 2)).isEqualTo("a...");
    assertThat(Excerpts.of("a" + EMOJI + "b", 3)).isEqualTo("a" + EMOJI + "...");
    assertThat(Excerpts.of("a" + EMOJI + "b", 4)).isEqualTo("a" + EMOJI + "b");
  }

  @Test
  void soDoesThatOfAQuotation() {
    assertThat(Json.parse(Json.quote("a" + EMOJI.repeat(100))).text()).endsWith(EMOJI + "...");
  }
}
