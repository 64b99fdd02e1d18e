package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import obligo.backtest.MemoryPartition;
import obligo.language.Rulebook;
import obligo.model.Verdict;
import obligo.testbed.simulator.RestorableCluster.Copy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Copies of partitions are made and put back at any moment, also in the middle of a change of
 * rules. Either a partition halts, or nothing that anybody outside it knew of was lost and the log
 * ends whole.
 */
class RandomRestoresTest {
  private static final int STEPS = 40;
  private static final int NODES = 3;

  private final List<Copy[]> copies = new ArrayList<>();
  private final Set<Integer> putBack = new HashSet<>();
  private boolean mayPutBack = true;
  private int partitions = 2;
  private IntFunction<String> rules = RandomRestoresTest::paidWithin;
  private RestorableCluster cluster = new RestorableCluster(rules.apply(2));
  private BiConsumer<MemoryPartition, byte[]> how = MemoryPartition::restore;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("restores.seeds", 25));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everySaleGetsOneRightVerdictUnlessAPartitionHalts(int seed) {
    var random = new Random(seed);
    for (int step = 0; step < STEPS; step++) {
      act(random);
      cluster.virtual.runFor(random.nextInt(random.nextBoolean() ? 40 : 400));
    }
    cluster.rest();
    cluster.rest();
    assertThat(halted()).as("seed %d", seed).isSubsetOf(putBack);
    if (hasHalted()) {
      Rulebook decided = cluster.virtual.control().rulebook();
      assertThat(cluster.logged())
          .as("seed %d", seed)
          .doesNotHaveDuplicates()
          .allMatch(each -> each.verdict() == rightAt(each.epoch(), decided));
      assertThat(cluster.claimsThatAllIsLogged()).isFalse();
      return;
    }
    cluster.change(rules.apply(5));
    cluster.trade(70);
    cluster.rest();

    Rulebook book = cluster.virtual.rulebook(0);
    for (int partition = 1; partition < partitions; partition++) {
      assertThat(cluster.virtual.rulebook(partition).id()).isEqualTo(book.id());
    }
    assertThat(cluster.claimsThatAllIsLogged()).isTrue();
    for (long epoch = 0; epoch < cluster.epoch() - 2; epoch++) {
      for (int till = 0; till < 2; till++) {
        assertThat(cluster.verdicts("paid", till, epoch, epoch + 1))
            .as("seed %d, till %d, epoch %d", seed, till, epoch)
            .containsExactly(rightAt(epoch, book));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soDoesEveryEpochIfPartitionsArePutBackWithTheirMemory(int seed) {
    rules =
        deadline ->
            paidWithin(deadline)
                + " rule t on epoch expect %s at bank".formatted(deadline == 1 ? "refund" : "paid");
    cluster = new RestorableCluster(rules.apply(2), partitions);
    how = MemoryPartition::restoreWithMemory;

    everySaleGetsOneRightVerdictUnlessAPartitionHalts(seed);

    if (hasHalted()) {
      return;
    }
    Rulebook book = cluster.virtual.rulebook(0);
    assertThat(cluster.logged())
        .filteredOn(each -> each.rule().equals("t"))
        .hasSize((int) cluster.epoch())
        .allMatch(each -> each.verdict() == rightAt(each.epoch(), book));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void andIfThereAreThreeOfThem(int seed) {
    partitions = 3;
    soDoesEveryEpochIfPartitionsArePutBackWithTheirMemory(seed);
  }

  /**
   * Nearly every run that puts a copy back halts, and so cannot show that no verdict is missing.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void ifNothingIsPutBackNoneHaltsAndTheLogEndsWhole(int seed) {
    mayPutBack = false;
    partitions = 2 + seed % 2;
    soDoesEveryEpochIfPartitionsArePutBackWithTheirMemory(seed);
  }

  private boolean hasHalted() {
    return !halted().isEmpty();
  }

  private List<Integer> halted() {
    return IntStream.range(0, partitions)
        .filter(it -> cluster.virtual.whyHalted(it).isPresent())
        .boxed()
        .toList();
  }

  private static Verdict rightAt(long epoch, Rulebook book) {
    String text = book.inForceAt(epoch).ruleSet().sources().getFirst().text();
    return text.contains("[0,1]") ? Verdict.BROKEN : Verdict.MET;
  }

  private void act(Random random) {
    switch (random.nextInt(10)) {
      case 0, 1 -> copies.add(cluster.copyTheLog());
      case 2, 3 -> {
        var _ = cluster.propose(rules.apply(random.nextBoolean() ? 1 : 2 + random.nextInt(3)));
      }
      case 4, 5 -> restore(random);
      case 6 -> cluster.restart(random.nextInt(NODES + partitions));
      case 7 ->
          cluster
              .virtual
              .leader(random.nextInt(NODES + partitions))
              .ifPresent(leader -> leader.pause(random.nextInt(5_000)));
      default -> cluster.trade(random.nextInt(60));
    }
  }

  private void restore(Random random) {
    if (mayPutBack && !copies.isEmpty()) {
      // Later copies would be of another history.
      copies.subList(1 + random.nextInt(copies.size()), copies.size()).clear();
      Copy[] log = copies.getLast();
      Copy[] chosen = random.nextBoolean() ? log : new Copy[] {log[random.nextInt(partitions)]};
      List.of(chosen).forEach(copy -> putBack.add(copy.partition()));
      cluster.restore(how, chosen);
    }
  }

  private static String paidWithin(int deadline) {
    return "rule paid on s: sale at tills expect eventually[0,%d] paid(id == s.id) at bank"
        .formatted(deadline);
  }
}
