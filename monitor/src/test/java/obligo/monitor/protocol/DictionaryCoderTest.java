package obligo.monitor.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import obligo.monitor.protocol.MessageModel.Field;
import org.junit.jupiter.api.Test;

class DictionaryCoderTest {
  @Test
  void theReaderGetsEveryValueThoughRanksChangeAndValuesAreEvicted() {
    for (int seed = 0; seed < 50; seed++) {
      var random = new SplittableRandom(seed);
      List<Long> values =
          Stream.generate(() -> random.nextLong(1 + random.nextInt(30))).limit(500).toList();

      assertThat(carry(values, 1 + seed % 10, new ArrayList<>()))
          .as("seed %d", seed)
          .isEqualTo(values);
    }
  }

  @Test
  void bothEndsStillAgreeAfterTheCountsOfUsesAreHalved() {
    var random = new SplittableRandom(0);
    List<Long> values =
        Stream.generate(() -> random.nextInt(4) > 0 ? 0 : random.nextLong(9))
            .limit(40_000)
            .toList();

    assertThat(carry(values, 4, new ArrayList<>())).isEqualTo(values);
  }

  @Test
  void aNewValueReplacesTheRarest() {
    List<Long> spelled = new ArrayList<>();

    carry(List.of(1L, 2L, 2L, 3L, 2L, 1L, 2L), 2, spelled);

    assertThat(spelled).containsExactly(1L, 2L, 3L, 1L);
  }

  private static List<Long> carry(List<Long> values, int capacity, List<Long> spelled) {
    var trip = new RoundTrip();
    var out = new DictionaryCoder<Long>(trip.writer, Field.RARE, capacity);
    var in = new DictionaryCoder<Long>(trip.reader, Field.RARE, capacity);
    return trip.carry(
        values,
        value -> out.code(0, value, _ -> trip.writer.raw(8, value)),
        () ->
            in.code(
                    0,
                    null,
                    _ -> {
                      spelled.add(trip.reader.raw(8, 0));
                      return spelled.getLast();
                    })
                .value);
  }
}
