package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.monitor.logic.CoreFormula.Truth.TRUE;
import static obligo.monitor.logic.CoreFormula.Truth.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Progression with its shortcuts, against a timeline of the whole formula, which has none. */
class VerdictCacheTest {
  private static final int QUERIES = 2;

  private static final class Node implements NodeAnswer {
    final MatchSeries series = new MatchSeries();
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
    public MatchSeries series() {
      return series;
    }
  }

  private final Node[] nodes = {new Node(), new Node()};
  private final Knowledge knowledge = query -> new NodeAnswer[] {nodes[query]};

  @Test
  void aClaimThatCanOnlyWaitStaysTheVeryTermOfItsRule() {
    CoreFormula both =
        Formulas.and(new CoreFormula.Count(0, 0, 0, 1), new CoreFormula.Count(1, 1, 10, 1));
    CoreFormula formula = new CoreFormula.Until(new Operands(TRUE, both), 0, 0, 30);
    nodes[0].series.addEvents(125, 0, 1);
    nodes[0].through = 132;
    nodes[1].through = 132;
    Progression progression = new Progression(64);

    progression.begin(knowledge, 100);

    assertThat(progression.progress(formula)).isSameAs(formula);
    assertThat(progression.awaited().epoch(0)).isEqualTo(135);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3, 64})
  void anInstanceThatSleepsWhenToldIsDecidedAsSoonAsItCanBe(long stride) {
    Progression progression = new Progression(stride);
    for (int seed = 0; seed < 6_000; seed++) {
      // Few formulas, so that instances meet the cached verdicts of others.
      live(formula(new SplittableRandom(seed % 300), 3), progression, seed);
    }
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void deeplyNestedClaimsWithNoDeadlineAreDecidedAsSoonAndDoNotBlowUp() {
    for (int seed = 0; seed < 6; seed++) {
      var random = new SplittableRandom(seed);
      CoreFormula formula = formula(random, 0);
      for (int depth = 0; depth < 24; depth++) {
        CoreFormula other = depth % 2 == 0 ? formula(random, 0) : Formulas.not(formula(random, 0));
        var sides = depth % 2 == 0 ? new Operands(formula, other) : new Operands(other, formula);
        formula =
            seed % 2 == 0
                ? new CoreFormula.Unless(sides, 0)
                : Formulas.not(
                    new CoreFormula.Until(
                        new Operands(TRUE, Formulas.or(formula, other)), 0, 0, FOREVER));
      }
      live(formula, new Progression(), seed);
    }
  }

  private void live(CoreFormula formula, Progression progression, int seed) {
    var random = new SplittableRandom(seed);
    long anchor = random.nextInt(20);
    nodes[0] = new Node();
    nodes[1] = new Node();
    progression.begin(knowledge, anchor);
    CoreFormula residual = progression.progress(formula);
    for (int turn = 0; turn < 100 && !(residual instanceof CoreFormula.Truth); turn++) {
      int query = random.nextInt(QUERIES);
      long epoch = ++nodes[query].through;
      boolean matched = random.nextInt(8) == 0;
      if (matched) {
        nodes[query].series.addEvents(epoch, query, 1);
      }
      if (matched || isDue(progression)) {
        progression.begin(knowledge, anchor);
        residual = progression.progress(residual);
      }
      assertThat(residual instanceof CoreFormula.Truth ? residual : UNKNOWN)
          .as("seed %d, turn %d", seed, turn)
          .isEqualTo(new Timeline(knowledge).truthAt(formula, anchor));
    }
  }

  private boolean isDue(Progression progression) {
    return IntStream.range(0, progression.awaited().size())
        .anyMatch(
            i -> nodes[progression.awaited().query(i)].through >= progression.awaited().epoch(i));
  }

  static CoreFormula formula(SplittableRandom random, int depth) {
    long from = random.nextInt(3);
    long to = from + random.nextInt(6);
    return switch (depth == 0 ? 0 : random.nextInt(8)) {
      case 0 -> new CoreFormula.Count(random.nextInt(QUERIES), from - 2, to, 1 + random.nextInt(2));
      case 1 -> Formulas.not(formula(random, depth));
      case 2 -> Formulas.and(formula(random, depth - 1), formula(random, depth - 1));
      case 3 -> Formulas.or(formula(random, depth - 1), formula(random, depth - 1));
      case 4 -> new CoreFormula.Since(operands(random, depth), 0, from, to);
      case 5 -> new CoreFormula.Until(operands(random, depth), 0, from, to);
      case 6 -> new CoreFormula.Unless(operands(random, depth), 0);
      default -> new CoreFormula.Until(operands(random, depth), 0, from, FOREVER);
    };
  }

  private static Operands operands(SplittableRandom random, int depth) {
    return new Operands(
        random.nextBoolean() ? TRUE : formula(random, depth - 1), formula(random, depth - 1));
  }
}
