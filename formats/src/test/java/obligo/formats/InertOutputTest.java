package obligo.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InertOutputTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 7, 8, 0xd, 0x1b, 0x7f, 0x9b, 0x2028, 0x202e, 0x2066})
  void aCharacterThatCommandsATerminalIsEscapedAsInJson(int character) {
    String text = ("é" + Character.toString(character)).repeat(10_001);

    String printed = printed('"' + text + '"');

    assertThat(printed).doesNotContain(Character.toString(character));
    assertThat(Json.parse(printed).text()).isEqualTo(text);
  }

  @Test
  void otherTextIsLeftAlone() {
    String text = "Zoë\tpaid €5 — 日本\\\n".repeat(1000);
    assertThat(printed(text)).isEqualTo(text);
  }

  private static String printed(String text) {
    var bytes = new ByteArrayOutputStream();
    InertOutput.over(bytes).print(text);
    return bytes.toString(UTF_8);
  }
}
