package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import obligo.language.Rulebook;
import obligo.model.Verdict;
import obligo.testbed.simulator.RestorableCluster.Copy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Copies are made and put back at any moment, also in the middle of a change of rules. */
class RandomRestoresTest {
  private static final int STEPS = 40;
  private static final int PARTICIPANTS = 5;

  private final RestorableCluster cluster = new RestorableCluster(rules(2));
  private final List<Copy[]> copies = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("restores.seeds", 25));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everySaleGetsOneVerdictUnderTheVersionThatTheLogEndsWith(int seed) {
    var random = new Random(seed);
    for (int step = 0; step < STEPS; step++) {
      act(random);
      cluster.virtual.runFor(random.nextInt(random.nextBoolean() ? 40 : 400));
    }
    cluster.rest();
    cluster.rest();
    cluster.change(rules(5));
    cluster.trade(70);
    cluster.rest();

    Rulebook book = cluster.virtual.rulebook(0);
    assertThat(cluster.virtual.rulebook(1).id()).isEqualTo(book.id());
    assertThat(cluster.claimsThatAllIsLogged()).isTrue();
    for (long epoch = 0; epoch < cluster.epoch() - 2; epoch++) {
      String text = book.inForceAt(epoch).ruleSet().sources().getFirst().text();
      Verdict right = text.contains("[0,1]") ? Verdict.BROKEN : Verdict.MET;
      for (int till = 0; till < 2; till++) {
        assertThat(cluster.verdicts("paid", till, epoch, epoch + 1))
            .as("seed %d, till %d, epoch %d", seed, till, epoch)
            .containsExactly(right);
      }
    }
  }

  private void act(Random random) {
    switch (random.nextInt(10)) {
      case 0, 1 -> copies.add(cluster.copyTheLog());
      case 2, 3 -> {
        var _ = cluster.propose(rules(random.nextBoolean() ? 1 : 2 + random.nextInt(3)));
      }
      case 4, 5 -> restore(random);
      case 6 -> cluster.restart(random.nextInt(PARTICIPANTS));
      case 7 ->
          cluster
              .virtual
              .leader(random.nextInt(PARTICIPANTS))
              .orElseThrow()
              .pause(random.nextInt(5_000));
      default -> cluster.trade(random.nextInt(60));
    }
  }

  private void restore(Random random) {
    if (!copies.isEmpty()) {
      // Later copies would be of another history.
      copies.subList(1 + random.nextInt(copies.size()), copies.size()).clear();
      Copy[] log = copies.getLast();
      cluster.restore(random.nextBoolean() ? log : new Copy[] {log[random.nextInt(2)]});
    }
  }

  private static String rules(int deadline) {
    return "rule paid on s: sale at tills expect eventually[0,%d] paid(id == s.id) at bank"
        .formatted(deadline);
  }
}
