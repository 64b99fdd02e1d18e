package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.monitor.logic.Term.Truth.TRUE;
import static obligo.monitor.logic.Term.Truth.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Glances, against a timeline of the whole formula. */
class GlanceTest {
  private record Node(long through, EpochSet gaps, Sightings sightings) implements Witness {}

  private final Progression progression = new Progression(64);

  @Test
  void aGlanceSaysTrueOrWaitOnlyIfThatIsSo() {
    int told = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      // Few formulas, so that instances meet the forecasts of others, and of other probes.
      Term term = ForecastTest.term(new SplittableRandom(seed % 500), 2);
      Glance glance = Glance.at(term, 0);
      told += glance != null && tells(glance, term, seed) ? 1 : 0;
    }
    assertThat(told).isGreaterThan(5_000);
  }

  @Test
  void operandsThatDifferOnlyInTheirProbesHaveOneShape() {
    assertThat(operands(1, 2).shape).isSameAs(operands(7, 3).shape);
    assertThat(operands(1, 2).shape).isNotEqualTo(operands(1, 1).shape);
  }

  private boolean tells(Glance glance, Term term, int seed) {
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
    progression.begin(knowledge, anchor);

    long outcome = progression.glance(glance, node, node.through);

    if (outcome != Glance.UNCLEAR) {
      long quietThrough = outcome == Glance.TRUE ? -1 : Math.min(outcome - 1, FOREVER / 2);
      assertThat(new Timeline(knowledge, quietThrough).truthAt(term, anchor))
          .as("seed %d", seed)
          .isEqualTo(outcome == Glance.TRUE ? TRUE : UNKNOWN);
    }
    return outcome != Glance.UNCLEAR;
  }

  private static Operands operands(int hold, int goal) {
    return new Operands(new Term.Count(hold, 0, 0, 1), new Term.Count(goal, 1, 10, 1));
  }
}
