package obligo.monitor.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that grows and shrinks, against a plain list of the same items. */
class DigestTableTest {
  private record Item(long digest, int serial) {}

  private record Held(Item item, int handle) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 30})
  void itFindsEachItemOnceUntilThatIsRemoved(int bucketBits) {
    var random = new SplittableRandom(bucketBits);
    long[] digests = random.longs(100).toArray();
    var table = new DigestTable<Item>(bucketBits);
    List<Held> held = new ArrayList<>();
    for (int step = 0; step < 12_000; step++) {
      long digest = digests[random.nextInt(digests.length)];
      boolean grows = step % 3_000 < 1_000;
      if (held.isEmpty() || random.nextInt(10) < (grows ? 8 : 3)) {
        var item = new Item(digest, step);
        held.add(new Held(item, table.add(digest, item)));
      } else {
        table.remove(held.remove(random.nextInt(held.size())).handle);
      }

      List<Item> found = new ArrayList<>();
      for (int at = table.first(digest); at != DigestTable.NONE; at = table.next(at)) {
        if (table.fits(at, digest, Long.SIZE)) {
          found.add(table.item(at));
        }
      }
      assertThat(found)
          .as("step %d", step)
          .containsExactlyInAnyOrderElementsOf(
              held.stream().map(Held::item).filter(item -> item.digest == digest).toList());
      assertThat(table.size()).isEqualTo(held.size());

      int bits = Math.min(bucketBits, 1 + random.nextInt(12));
      long prefix = digest & -1L << (Long.SIZE - bits);
      assertThat(table.find(prefix, bits, item -> item.digest == digest) != null)
          .as("step %d", step)
          .isEqualTo(!found.isEmpty());
    }
  }
}
