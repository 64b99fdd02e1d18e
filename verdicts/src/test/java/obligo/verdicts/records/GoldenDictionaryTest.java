package obligo.verdicts.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.formats.Sha256;
import obligo.golden.Golden;
import obligo.verdicts.coding.Coder;
import obligo.verdicts.pending.EpochInstances;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The stored log of the other golden test never fills a dictionary, so evictions are pinned here.
 */
class GoldenDictionaryTest {
  private static final int RULES = 30_000;

  /** Short lists fill the dictionary by their number, and long ones by their rules. */
  @ParameterizedTest
  @ValueSource(ints = {3, 300})
  void aReaderKeepsStepThroughEvictionsAndSnapshots(int longest) {
    var random = new Random(longest);
    var writer = new RuleListDictionary();
    var reader = new RuleListDictionary();
    var digest = Sha256.begin();
    int[] common = {7};
    for (int record = 0; record < 40; record++) {
      List<int[]> lists =
          Stream.generate(() -> random.nextBoolean() ? common : rareList(random, longest))
              .limit(600)
              .toList();
      Coder out = Coder.writer();
      boolean[] found = new boolean[lists.size()];
      for (int i = 0; i < found.length; i++) {
        int[] list = lists.get(i);
        int number = writer.find(list, 0, list.length);
        found[i] = number != RuleListDictionary.ABSENT;
        if (found[i]) {
          writer.code(out, number);
        } else {
          assertThat(record == 0 || list[0] != common[0]).as("the common list stays").isTrue();
          writer.add(list, 0, list.length);
        }
      }
      byte[] bytes = out.finish();
      digest.update(bytes);
      Coder in = Coder.reader(bytes);
      for (int i = 0; i < found.length; i++) {
        if (found[i]) {
          var epochInstances = new EpochInstances.Builder();
          reader.addEntry(epochInstances, 0, reader.code(in, 0));
          assertThat(epochInstances.build(0, 0).rules(0)).isEqualTo(lists.get(i));
        } else {
          reader.add(lists.get(i), 0, lists.get(i).length);
        }
      }
      var snapshot = new ByteWriter();
      reader.save(snapshot);
      assertThat(snapshot.size()).isLessThan(200_000);
      reader = new RuleListDictionary();
      reader.load(new ByteReader(snapshot.toByteArray()), RULES);
    }
    Golden.of(Format.VERDICT_RECORDS.id())
        .pin("dictionary-" + longest + ".txt", HexFormat.of().formatHex(digest.digest()) + "\n");
  }

  private static int[] rareList(Random random, int longest) {
    int first = 10 + random.nextInt(20_000);
    return IntStream.rangeClosed(first, first + first % longest).toArray();
  }
}
