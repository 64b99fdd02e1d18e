package obligo.formats;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongTextsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, '?', 0x7f, 0x80, 0xff, 0x20ac, 0xd83d})
  void eachCharacterOfALongTextIsWrittenAsInAShortOne(int odd) {
    String text = "x".repeat(1_000) + (char) odd + "y";
    var expected = new ByteWriter();
    expected.writeVarint(text.length());
    text.chars().forEach(expected::writeVarint);

    var out = new ByteWriter();
    out.writeText(text);

    assertThat(out.toByteArray()).isEqualTo(expected.toByteArray());
  }
}
