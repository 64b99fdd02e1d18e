package obligo.engine.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import obligo.planner.Need;
import obligo.planner.QueryName;
import obligo.planner.Values;
import obligo.protocol.KeyDigest;
import obligo.protocol.Obligations;
import obligo.protocol.Question;
import org.junit.jupiter.api.Test;

class SharedRowsTest {
  private final Obligations batch = new Obligations(new int[] {0});
  private final SharedRows shared = new SharedRows(batch);

  @Test
  void aHotKeyTakesFewRowsAndEachCoversItsReaders() {
    for (int epoch = 0; epoch < 1_000; epoch++) {
      for (int event = 0; event < 100; event++) {
        int row = add(Need.COUNTS, 7, epoch, epoch + 30);
        assertThat(batch.from(row) <= epoch && batch.to(row) >= epoch + 30).isTrue();
      }
    }
    assertThat(batch.size()).isLessThan(15);
  }

  @Test
  void aQuestionThatOneMatchEndsIsSharedOnlyForTheSameWindow() {
    assertThat(List.of(add(Need.ANY, 7, 0, 30), add(Need.ANY, 7, 0, 30), add(Need.ANY, 7, 1, 31)))
        .containsExactly(0, 0, 1);
  }

  @Test
  void otherKeysAreKeptApartAsTheTableGrows() {
    IntStream.range(0, 200)
        .forEach(i -> assertThat(add(Need.COUNTS, i % 100, 0, 30)).isEqualTo(i % 100));
  }

  private int add(Need need, long value, int from, int to) {
    var key = new KeyDigest(1);
    key.word(value);
    key.finish();
    var question = new Question(new QueryName(1, 2), need);
    return shared.add(batch.nodes(), question, key, Values.NONE, from, to, false);
  }
}
