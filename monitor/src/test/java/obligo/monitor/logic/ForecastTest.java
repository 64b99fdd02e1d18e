package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.monitor.logic.Term.Truth.TRUE;
import static obligo.monitor.logic.Term.Truth.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Progression with its shortcuts, against a timeline of the whole formula, which has none. */
class ForecastTest {
  private static final int PROBES = 2;

  private static final class Node implements Witness {
    final Sightings sightings = new Sightings();
    long through = -1;

    @Override
    public long through() {
      return through;
    }

    @Override
    public EpochSet gaps() {
      return EpochSet.NONE;
    }

    @Override
    public Sightings sightings() {
      return sightings;
    }
  }

  private final Node[] nodes = {new Node(), new Node()};
  private final Knowledge knowledge = probe -> new Witness[] {nodes[probe]};

  @Test
  void aClaimThatCanOnlyWaitStaysTheVeryTermOfItsRule() {
    Term both = Terms.and(new Term.Count(0, 0, 0, 1), new Term.Count(1, 1, 10, 1));
    Term term = new Term.Until(new Operands(TRUE, both), 0, 0, 30);
    nodes[0].sightings.addEvents(125, 0, 1);
    nodes[0].through = 132;
    nodes[1].through = 132;
    Progression progression = new Progression(64);

    progression.begin(knowledge, 100);

    assertThat(progression.progress(term)).isSameAs(term);
    assertThat(progression.awaitedEpoch(0)).isEqualTo(135);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3, 64})
  void anInstanceThatSleepsWhenToldIsDecidedAsSoonAsItCanBe(long stride) {
    Progression progression = new Progression(stride);
    for (int seed = 0; seed < 6_000; seed++) {
      // Few formulas, so that instances meet the forecasts of others.
      live(term(new SplittableRandom(seed % 300), 3), progression, seed);
    }
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void deeplyNestedClaimsWithNoDeadlineAreDecidedAsSoonAndDoNotBlowUp() {
    for (int seed = 0; seed < 6; seed++) {
      var random = new SplittableRandom(seed);
      Term term = term(random, 0);
      for (int depth = 0; depth < 24; depth++) {
        Term other = depth % 2 == 0 ? term(random, 0) : Terms.not(term(random, 0));
        var sides = depth % 2 == 0 ? new Operands(term, other) : new Operands(other, term);
        term =
            seed % 2 == 0
                ? new Term.Unless(sides, 0)
                : Terms.not(
                    new Term.Until(new Operands(TRUE, Terms.or(term, other)), 0, 0, FOREVER));
      }
      live(term, new Progression(), seed);
    }
  }

  private void live(Term term, Progression progression, int seed) {
    var random = new SplittableRandom(seed);
    long anchor = random.nextInt(20);
    nodes[0] = new Node();
    nodes[1] = new Node();
    progression.begin(knowledge, anchor);
    Term residual = progression.progress(term);
    for (int turn = 0; turn < 100 && !(residual instanceof Term.Truth); turn++) {
      int probe = random.nextInt(PROBES);
      long epoch = ++nodes[probe].through;
      boolean sighted = random.nextInt(8) == 0;
      if (sighted) {
        nodes[probe].sightings.addEvents(epoch, probe, 1);
      }
      if (sighted || isDue(progression)) {
        progression.begin(knowledge, anchor);
        residual = progression.progress(residual);
      }
      assertThat(residual instanceof Term.Truth ? residual : UNKNOWN)
          .as("seed %d, turn %d", seed, turn)
          .isEqualTo(new Timeline(knowledge).truthAt(term, anchor));
    }
  }

  private boolean isDue(Progression progression) {
    return IntStream.range(0, progression.awaited())
        .anyMatch(i -> nodes[progression.awaitedProbe(i)].through >= progression.awaitedEpoch(i));
  }

  static Term term(SplittableRandom random, int depth) {
    long from = random.nextInt(3);
    long to = from + random.nextInt(6);
    return switch (depth == 0 ? 0 : random.nextInt(8)) {
      case 0 -> new Term.Count(random.nextInt(PROBES), from - 2, to, 1 + random.nextInt(2));
      case 1 -> Terms.not(term(random, depth));
      case 2 -> Terms.and(term(random, depth - 1), term(random, depth - 1));
      case 3 -> Terms.or(term(random, depth - 1), term(random, depth - 1));
      case 4 -> new Term.Since(operands(random, depth), 0, from, to);
      case 5 -> new Term.Until(operands(random, depth), 0, from, to);
      case 6 -> new Term.Unless(operands(random, depth), 0);
      default -> new Term.Until(operands(random, depth), 0, from, FOREVER);
    };
  }

  private static Operands operands(SplittableRandom random, int depth) {
    return new Operands(
        random.nextBoolean() ? TRUE : term(random, depth - 1), term(random, depth - 1));
  }
}
