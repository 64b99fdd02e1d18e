package obligo.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.formats.Vocabulary;
import obligo.golden.KnownBug;
import obligo.language.Rules;
import obligo.model.EventType;
import obligo.model.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two records with one id come to leaders that know so many of the added fields. */
class RepeatsWithAddedFieldsTest {
  private static final EventType SALE =
      Rules.compile("event sale(n: int, fee: int?, tip: int?)", Shop.NODES)
          .schema()
          .type(0)
          .firstDeclaredWith(1);
  private static final Source SOURCE = Shop.source("'time': 'arrival', 'id': '/n'");

  private final Batcher batcher =
      new Batcher(
          new SourceContext(
              SOURCE,
              0,
              schema(0),
              () -> schema(2),
              EpochLimits.NONE,
              (_, _, _) -> {},
              () -> 1 << 24),
          SOURCE.times().epochAt(Shop.NOON_MS));

  @ParameterizedTest
  @CsvSource({
    "1, 10, 1, 500",
    "1, null, 1, 500",
    "1, 10, 1, null",
    "1, 10, 2, 500",
    "2, 10, 1, 500"
  })
  void oneThatDiffersInAFieldWhichBothKnowIsSaved(
      int known, String fee, int thenKnown, String thenFee) {
    assertThat(saved(known, fee)).isOne();
    assertThat(saved(thenKnown, thenFee)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 2", "2, 2", "2, 1", "2, 0", "1, 0"})
  void theSameIsSavedOnceWhateverEachKnows(int known, int thenKnown) {
    assertThat(saved(known, "10")).isOne();
    assertThat(saved(thenKnown, "10")).isZero();
  }

  @Test
  @KnownBug(value = "W133", fails = "but was: 0L")
  void oneThatDiffersFromARecordBeforeTheDeclarationIsSaved() {
    var _ = saved(0, "10");
    assertThat(saved(1, "500")).isOne();
  }

  private long saved(int known, String fee) {
    var vocabulary = new Vocabulary(schema(known), Shop.NODES);
    var maker =
        new RecordMaker(SOURCE, vocabulary, List.of(), schema(0), 7, /* areFieldsNoted= */ false);
    String line = "{'type': 'sale', 'n': 1, 'fee': %s, 'tip': 2}".formatted(fee).replace('\'', '"');
    List<SourceRecord> records =
        new RecordJson(maker).read(line.getBytes(UTF_8), 0, Shop.NOON_MS, _ -> {});
    return batcher.place(records, 0, Shop.NOON_MS, _ -> {}).counts().saved();
  }

  private static Schema schema(int added) {
    return new Schema(List.of(SALE.form(added)));
  }
}
