package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.monitor.logic.Term.Truth.TRUE;
import static obligo.monitor.logic.Term.Truth.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Glances, against a timeline of the whole formula. */
class GlanceTest {
  private record Node(long through, EpochSet gaps, Sightings sightings) implements Witness {}

  @Test
  void aGlanceSaysTrueOrWaitOnlyIfThatIsSo() {
    // Few formulas, so that instances meet the forecasts of others, and of other probes.
    List<Term> terms =
        IntStream.range(0, 500)
            .mapToObj(seed -> ForecastTest.term(new SplittableRandom(seed), 2))
            .toList();
    Forms forms = new Forms(terms, 2, _ -> 0);
    Glances glances = new Progression(64).glances(forms);
    int told = 0;
    for (int seed = 0; seed < 50_000; seed++) {
      int rule = seed % terms.size();
      told +=
          forms.strand(forms.of(rule)) == 0 && tells(glances, rule, terms.get(rule), seed) ? 1 : 0;
    }
    assertThat(told).isGreaterThan(15_000);
  }

  @Test
  void operandsThatDifferOnlyInTheirProbesHaveOneShape() {
    assertThat(operands(1, 2).shape()).isSameAs(operands(7, 3).shape());
    assertThat(operands(1, 2).shape()).isNotEqualTo(operands(1, 1).shape());
  }

  private boolean tells(Glances glances, int rule, Term term, int seed) {
    var random = new SplittableRandom(seed);
    long anchor = random.nextInt(20);
    long through = anchor - 3 + random.nextInt(12);
    var sightings = new Sightings();
    for (long epoch = Math.max(0, anchor - 8); epoch <= through; epoch++) {
      if (random.nextInt(6) == 0) {
        sightings.addEvents(epoch, random.nextInt(2), 1 + random.nextInt(2));
      }
    }
    var node = new Node(Math.max(-1, through), EpochSet.NONE, sightings);
    Knowledge knowledge = _ -> new Witness[] {node};

    glances.take(new int[] {rule}, 0, 1, node, anchor);

    if (glances.met() != 0) {
      assertThat(new Timeline(knowledge).truthAt(term, anchor)).as("seed %d", seed).isEqualTo(TRUE);
    }
    if (glances.waiting() != 0) {
      long quietThrough = Math.min(glances.awaited() - 1, FOREVER / 2);
      assertThat(new Timeline(knowledge).quietThrough(quietThrough).truthAt(term, anchor))
          .as("seed %d", seed)
          .isEqualTo(UNKNOWN);
    }
    return (glances.met() | glances.waiting()) != 0;
  }

  private static Operands operands(int hold, int goal) {
    return new Operands(new Term.Count(hold, 0, 0, 1), new Term.Count(goal, 1, 10, 1));
  }
}
