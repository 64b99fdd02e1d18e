package obligo.monitor.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.FieldType;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 15, 16, 200})
  void fieldsOfEveryTypeComeBack(int count) {
    EventType type = typeOf(FieldType.TEXT, FieldType.UUID, FieldType.INT, FieldType.BOOL);
    Random random = new Random(count);
    List<Event> events =
        IntStream.range(0, count)
            .mapToObj(
                n ->
                    new Event(
                        0,
                        new long[] {
                          random.nextLong(), random.nextLong(), random.nextLong() >> n, n % 2
                        },
                        new String[] {n % 5 == 0 ? "\ud83d" : "00" + random.nextInt(200)}))
            .toList();

    assertThat(new Rows(type, type.fields()).read(new BitReader(packed(type, events))))
        .containsExactlyInAnyOrderElementsOf(events);
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 200})
  void aSerialTextTakesAFewBytes(int count) {
    List<Event> events =
        IntStream.range(0, count)
            .mapToObj(
                n -> new Event(0, new long[0], new String[] {"ORD-2027-" + (1_000_000 + 8 * n)}))
            .toList();

    assertThat(packed(typeOf(FieldType.TEXT), events).length).isLessThan(3 * count);
  }

  private static byte[] packed(EventType type, List<Event> events) {
    BitWriter out = new BitWriter();
    new Rows(type, type.fields()).write(events, out);
    return out.finish();
  }

  private static EventType typeOf(FieldType... types) {
    SequencedMap<String, FieldType> fields = new LinkedHashMap<>();
    for (FieldType type : types) {
      fields.put(type.name(), type);
    }
    return EventType.of(0, "row", fields);
  }
}
