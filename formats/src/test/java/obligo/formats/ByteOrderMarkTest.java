package obligo.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteOrderMarkTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7, 8192, 100_000})
  void onlyAMarkAtTheStartOfALineIsSkippedWhereverAReadEnds(int bytesAtATime) throws IOException {
    String part = "a\ufeff\r\n\uff21\n";
    byte[] marked = (("\ufeff" + part).repeat(3000) + "\ufeff\ufeff").getBytes(UTF_8);
    var plain = new ByteArrayOutputStream();
    try (InputStream in = ByteOrderMark.skip(new ByteArrayInputStream(marked))) {
      byte[] buffer = new byte[bytesAtATime];
      for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
        plain.write(buffer, 0, count);
      }
    }
    assertThat(plain.toString(UTF_8)).isEqualTo(part.repeat(3000));
    assertThat(ByteOrderMark.skipInLaterLines(marked)).isEqualTo(plain.toByteArray());
  }
}
