package obligo.monitor.protocol;

import static obligo.monitor.plan.SamplePlans.PLANS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import obligo.language.Literal;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.monitor.plan.Digests;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ValueCodecTest {
  private static final long[] EDGES = {0, -1, Long.MIN_VALUE, Long.MAX_VALUE};

  private final RoundTrip trip = new RoundTrip();
  private final ValueCodec out = new ValueCodec(trip.writer, PLANS);
  private final ValueCodec in = new ValueCodec(trip.reader, PLANS);

  @ParameterizedTest
  @EnumSource(FieldType.class)
  void valuesComeBackUnchangedWhetherNewRepeatedOrForgotten(FieldType type) {
    var field = new Field("value", type, 0);
    var random = new SplittableRandom(0);
    List<long[]> values =
        Stream.generate(() -> value(random.nextInt(400), field)).limit(2_000).toList();

    assertThat(carry(field, values)).containsExactlyElementsOf(values);
  }

  @Test
  void aTextThatTheRulesMentionGoesByItsNumber() {
    long[] wire = PLANS.digests().wordsOf(new Literal.Text("wire"));

    assertThat(carry(new Field("channel", FieldType.TEXT, 0), List.of(wire))).containsExactly(wire);
    assertThat(trip.bytes).isLessThan(4);
  }

  private List<long[]> carry(Field field, List<long[]> values) {
    return trip.carry(
        values,
        value -> out.code(1, field, value.clone(), 0),
        () -> {
          long[] words = new long[Digests.width(field)];
          in.code(1, field, words, 0);
          return words;
        });
  }

  private static long[] value(int number, Field field) {
    long[] words = new SplittableRandom(number).longs(Digests.width(field)).toArray();
    words[0] = number % 8 < EDGES.length ? EDGES[number % 8] : words[0];
    return words;
  }
}
