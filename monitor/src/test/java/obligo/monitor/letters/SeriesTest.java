package obligo.monitor.letters;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import org.junit.jupiter.api.Test;

class SeriesTest {
  private static final int EVENTS = 2_000;
  private static final String[] SCRAPS = {
    "", "0", "00", "7", "-", "+", "a", "\ud800", "٣", "999999999999999999", "x".repeat(255)
  };

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aSerialIdTakesAboutAByteInAnyForm() {
    assertThat(bitsEach(FieldType.INT, i -> words(7_000_000_000L + 9L * i, 0))).isLessThan(8);
    assertThat(bitsEach(FieldType.UUID, i -> words(0x6f1c2a4e8d1b4c57L, 9L * i))).isLessThan(11);
    assertThat(bitsEach(FieldType.TEXT, i -> text("ORD-%09d".formatted(9 * i)))).isLessThan(9);
  }

  @Test
  void aRandomUuidTakesHardlyMoreThanItsOwnBits() {
    assertThat(bitsEach(FieldType.UUID, _ -> words(random.nextLong(), random.nextLong())))
        .isLessThan(132);
  }

  @Test
  void numbersOfEverySizeAndTextsThatLookAlikeComeBackAsTheyWere() {
    bitsEach(FieldType.INT, _ -> words(random.nextLong() >> random.nextInt(64), 0));
    bitsEach(FieldType.INT, i -> words(Long.MAX_VALUE - 1_000 + i, 0));
    bitsEach(FieldType.TEXT, _ -> text(scrap() + scrap() + scrap()));
    for (String stem : SCRAPS) {
      bitsEach(FieldType.TEXT, _ -> text(stem + scrap() + random.nextInt(12)));
    }
  }

  /** Also checks that every event is read back. */
  private static double bitsEach(FieldType type, IntFunction<Event> event) {
    List<Field> fields = List.of(new Field("id", type, 0));
    List<Event> events = IntStream.range(0, EVENTS).mapToObj(event).toList();
    BitWriter out = new BitWriter();
    Series writer = new Series(fields);
    events.forEach(each -> writer.write(each, out));
    byte[] bytes = out.finish();

    BitReader in = new BitReader(bytes);
    Series reader = new Series(fields);
    for (Event written : events) {
      Event read = words(0, 0);
      reader.read(read, in);
      assertThat(read.words()).isEqualTo(written.words());
      assertThat(read.texts()).isEqualTo(written.texts());
    }
    return (double) Byte.SIZE * bytes.length / EVENTS;
  }

  private String scrap() {
    return SCRAPS[random.nextInt(SCRAPS.length)];
  }

  private static Event words(long first, long second) {
    return new Event(0, new long[] {first, second}, new String[] {""});
  }

  private static Event text(String text) {
    return new Event(0, new long[2], new String[] {text});
  }
}
