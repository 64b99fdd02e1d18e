package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.backtest.Budget;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restatements that differ from what came before, with no event that says so. */
class StoredRestatementsTest {
  private static final int[] ALL = IntStream.rangeClosed(0, 10).toArray();
  private static final int KEYS = 200;

  @ParameterizedTest
  @CsvSource({"n1, 1", "n1, 2", "others, 3", "others, 4"})
  void storedInstancesHearOfEachKeyThatOneTurnsOnOrOff(String place, long seed) {
    var cluster =
        new SmallCluster(
            IntStream.of(ALL).mapToObj(node -> "n" + node).toList(),
            """
            state held(k) from ack to req
            rule stays on r: req(n == 0) at n0 expect always[2,1d] held(k == r.k) at PLACE
            rule never on r: req(n == 1) at n0 expect always[2,1d] not held(k == r.k) at PLACE
            """
                .replace("PLACE", place),
            Budget.DEFAULT);
    Set<Long> held = new TreeSet<>(LongStream.range(0, KEYS).boxed().toList());
    cluster.seal(1, acksOf(held));
    cluster.seal(
        0,
        LongStream.range(0, 2 * KEYS).mapToObj(k -> event(SmallCluster.REQ, k, k / KEYS)).toList());
    cluster.idle(400, ALL);

    var random = new Random(seed);
    Set<Long> changed = new TreeSet<>();
    for (int round = 0; round < 20; round++) {
      for (int left = random.nextInt(10); left > 0; left--) {
        long key = random.nextLong(2 * KEYS);
        var _ = held.remove(key) || held.add(key);
      }
      LongStream.range(0, 2 * KEYS).filter(k -> held.contains(k) != k < KEYS).forEach(changed::add);
      if (random.nextInt(4) == 0) {
        long gap = cluster.nextEpoch(1);
        cluster.virtual.save(1, new Batch(gap, 0, List.of(), Batch.End.GAP, gap, false, false));
      }
      long epoch = cluster.nextEpoch(1);
      cluster.virtual.save(
          1, new Batch(epoch, 0, acksOf(held), Batch.End.SEAL, epoch, true, false));
      cluster.idle(random.nextInt(3) * 10, ALL);
    }
    cluster.idle(80, ALL);

    assertThat(cluster.verdictsOf("stays"))
        .containsOnly(Verdict.BROKEN)
        .hasSize((int) changed.stream().filter(k -> k < KEYS).count());
    assertThat(cluster.verdictsOf("never"))
        .containsOnly(Verdict.BROKEN)
        .hasSize((int) changed.stream().filter(k -> k >= KEYS).count());
  }

  private static List<Event> acksOf(Set<Long> keys) {
    return keys.stream().map(key -> event(SmallCluster.ACK, key, 0)).toList();
  }

  private static Event event(int type, long key, long n) {
    return new Event(type, new long[] {key, n}, Event.NO_TEXTS);
  }
}
