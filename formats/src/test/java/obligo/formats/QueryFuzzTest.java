package obligo.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import obligo.golden.Mutations;
import obligo.model.BadInput;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A subscriber's query is refused with a reason, or its cursor can be written and read again. */
class QueryFuzzTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '=',
      value = {
        "after=c2-0_zzzzzzzzzzzz.zik0zj_x_",
        "only=met,broken",
        "node=r0,-",
        "partition=2",
        "follow=true"
      })
  void parameters(String name, String good) {
    var mutations = new Mutations();
    read(name, good);
    mutations.check(
        3000,
        () -> mutations.damage(good.getBytes(ISO_8859_1)),
        value -> {
          try {
            read(name, new String(value, ISO_8859_1));
          } catch (BadInput refused) {
            assertThat(refused.getMessage()).isNotBlank();
          }
        });
  }

  private static void read(String name, String value) {
    VerdictQuery query = VerdictQuery.parse(Map.of(name, value));
    var _ = query.filter(Samples.VOCABULARY, new Versions());
    Cursor start = query.start(3);
    assertThat(Cursor.parse(start.toString())).isEqualTo(start);
  }
}
