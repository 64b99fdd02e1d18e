package obligo.monitor.protocol;

import static obligo.model.Epochs.FOREVER;
import static obligo.monitor.protocol.RoundTrip.NODES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import obligo.model.BadInput;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.Gaps;
import obligo.monitor.obligation.Watermarks;
import org.junit.jupiter.api.Test;

class WatermarkCodecTest {
  private final RoundTrip trip = new RoundTrip();
  private final WatermarkCodec out = new WatermarkCodec(trip.writer);
  private final WatermarkCodec in = new WatermarkCodec(trip.reader);

  @Test
  void watermarksComeBackWithAllTheirExceptions() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new SplittableRandom(seed);
      long consumed = seed;
      int share = random.nextInt(5);
      int[] nodes = IntStream.range(0, NODES).filter(_ -> random.nextInt(4) < share).toArray();
      var sent =
          new Watermarks(
              epoch(random),
              random.nextLong(consumed + 1),
              nodes,
              IntStream.of(nodes).mapToLong(_ -> epoch(random)).toArray(),
              random.longs(nodes.length, 0, consumed + 1).toArray());
      String name = "seed " + seed;

      trip.carry(
          () -> out.code(sent, consumed),
          () ->
              assertThat(in.code(Watermarks.NONE, consumed))
                  .as(name)
                  .usingRecursiveComparison()
                  .isEqualTo(sent));
    }
  }

  @Test
  void anExceptionThatCoversAMessageThatWasNeverReadIsRefused() {
    var tooFar = new Watermarks(5, 3, new int[] {1}, new long[] {5}, new long[] {4});

    assertThatThrownBy(() -> out.code(tooFar, 3)).isInstanceOf(BadInput.class);
  }

  @Test
  void theReaderLearnsAllGapsFromTheirChangesAlone() {
    var random = new SplittableRandom(0);
    var known = new GapTable();
    var learned = new GapTable();
    for (long epoch = 0; epoch < 1_000; epoch += 5) {
      EpochSet gap =
          EpochSet.of(epoch, random.nextInt(100) == 0 ? FOREVER : epoch + random.nextInt(4));
      EpochSet restate = random.nextBoolean() ? EpochSet.of(epoch + 4, epoch + 5) : EpochSet.NONE;
      known.add(
          random.nextInt(NODES / 4),
          new Gaps(
              gap,
              restate,
              EpochSet.of(epoch / 3, epoch / 3 + 1L),
              random.nextInt(8) == 0 ? epoch / 2 : 0));

      trip.carry(() -> out.writeGaps(known.all()), () -> in.readGaps(learned::add));

      assertThat(learned.all()).as("at epoch %d", epoch).isEqualTo(known.all());
    }
  }

  @Test
  void gapsThatHaveBeenToldAreNotToldAgain() {
    var gaps = new Gaps(EpochSet.of(3, 9), EpochSet.NONE, EpochSet.NONE, 0);
    trip.carry(() -> out.writeGaps(Map.of(1, gaps)), () -> in.readGaps((_, _) -> {}));
    var second = new GapTable();

    trip.carry(() -> out.writeGaps(Map.of(1, gaps, 2, gaps)), () -> in.readGaps(second::add));

    assertThat(second.all()).containsOnlyKeys(2);
  }

  private static long epoch(SplittableRandom random) {
    return switch (random.nextInt(8)) {
      case 0 -> -1;
      case 1 -> FOREVER;
      default -> random.nextInt(1_000);
    };
  }
}
