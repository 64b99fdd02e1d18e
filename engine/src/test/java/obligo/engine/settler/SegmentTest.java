package obligo.engine.settler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import obligo.protocol.Feed;
import obligo.state.MemoryScratch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentTest {
  private static final int EPOCHS = 4;
  private static final int[] INDEXES = {5, 0, 2};

  @ParameterizedTest
  @CsvSource({"40, false", "128, true", "600, false", "600, true", "9000, false", "9000, true"})
  void aFeedGetsExactlyItsKeysHoweverTheyAreDivided(int rows, boolean isOnDisk) {
    Segment segment = filled(rows);
    if (isOnDisk) {
      assertThat(segment.moveTo(new MemoryScratch(Long.MAX_VALUE), () -> null)).isTrue();
    }
    int first = segment.firstRowFrom(1);
    int end = segment.firstRowFrom(EPOCHS - 1);

    for (int partitions : List.of(1, 2, 3, 7, 16, 32, 33, 100, 129)) {
      for (int partition = 0; partition < partitions; partition++) {
        var feed = new Feed(List.of(), partition, partitions);
        for (int index : List.of(0, 1, 2, 5, 6)) {
          assertThat(segment.groupsOf(index, feed, first, end).toIntArray())
              .isEqualTo(
                  IntStream.range(first, end)
                      .filter(row -> segment.count(row) > 0 && segment.index(row) == index)
                      .filter(row -> feed.has(segment.high(row)))
                      .toArray());
        }
      }
    }
  }

  /** Every other key is the first or the last of a stripe, and many of those repeat. */
  private static Segment filled(int rows) {
    var random = new SplittableRandom(rows);
    var segment = new Segment(0, rows);
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      for (int position = 0; position < rows / EPOCHS; position++) {
        long atAnEdge = (random.nextLong() << -random.nextInt(1, 8)) - random.nextInt(2);
        long high = position % 2 == 0 ? atAnEdge : random.nextLong();
        segment.add(high, 0, INDEXES[random.nextInt(INDEXES.length)], position, null);
      }
      segment.end(epoch, epoch, null, 0);
    }
    return segment;
  }
}
