package obligo.monitor.letters;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import org.junit.jupiter.api.Test;

class GlossaryTest {
  private static final List<Field> FIELDS = List.of(new Field("name", FieldType.TEXT, 0));

  @Test
  void aTextThatComesAgainTakesAboutTwoBytes() {
    assertThat(bitsEach(20, "")).isLessThan(20);
  }

  @Test
  void textsThatEvictEachOtherOrAreTooLongToKeepComeBackAsTheyWere() {
    bitsEach(3_000, "");
    bitsEach(20, "x".repeat(300));
  }

  /** Also checks that every event is read back. */
  private static double bitsEach(int distinct, String suffix) {
    List<Event> events =
        new SplittableRandom(1)
            .ints(10_000, 0, distinct)
            .mapToObj(i -> named(new UUID(i * 0x9e3779b97f4a7c15L, i) + suffix))
            .toList();
    BitWriter out = new BitWriter();
    Glossary writer = new Glossary();
    Series written = new Series(FIELDS);
    events.forEach(each -> writer.write(each, FIELDS, written, out));
    double bitsEach = (double) out.bits() / events.size();

    BitReader in = new BitReader(out.finish());
    Glossary reader = new Glossary();
    Series read = new Series(FIELDS);
    for (Event each : events) {
      Event blank = named("");
      reader.read(blank, FIELDS, read, in);
      assertThat(blank.texts()).isEqualTo(each.texts());
    }
    return bitsEach;
  }

  private static Event named(String name) {
    return new Event(0, new long[0], new String[] {name});
  }
}
