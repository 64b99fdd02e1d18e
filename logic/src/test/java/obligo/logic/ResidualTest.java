package obligo.logic;

import static obligo.logic.Formulas.count;
import static obligo.logic.Formulas.not;
import static obligo.logic.Formulas.or;
import static obligo.logic.Formulas.sometime;
import static obligo.logic.Formulas.throughout;
import static obligo.model.Epochs.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ResidualTest {
  private static final Evaluator EVALUATOR = new Evaluator();

  @Test
  void foldingTrimmingAndStoringChangeNoForecast() {
    for (int seed = 0; seed < RandomFormulas.SEEDS; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      Formula whole = new RandomFormulas(random).next();
      long epoch = random.nextInt(5);
      World world = World.random(random);
      Facts kept = world.facts();
      Formula rest = whole;
      for (int round = 0; round < 12; round++) {
        long[] before = world.heard();
        world = world.advanced(now -> now >= World.EPOCHS - 4 ? FOREVER : now + random.nextInt(5));
        world.tell(kept, before);
        assertThat(EVALUATOR.forecast(rest, epoch, kept))
            .as("seed %d, round %d: %s became %s", seed, round, whole, rest)
            .isEqualTo(EVALUATOR.forecast(whole, epoch, world.facts()));
        Residual residual = Residual.of(rest, epoch, kept);
        residual.trim(kept);
        rest = FormulaCodec.read(new ByteReader(bytesOf(residual.formula())), World.SLOTS);
      }
    }
  }

  static List<Formula> endlessRules() {
    Formula often = count(0, 0, 0, 1);
    Formula seldom = count(1, 0, 0, 1);
    Formula never = count(2, 0, 0, 1);
    Formula eventuallyNever = sometime(0, FOREVER, never);
    Formula deep = often;
    for (int level = 0; level < 10; level++) {
      deep = throughout(0, FOREVER, or(seldom, sometime(1, FOREVER, deep)));
    }
    return List.of(
        throughout(0, FOREVER, or(not(often), sometime(0, FOREVER, seldom))),
        throughout(0, FOREVER, or(not(often), eventuallyNever)),
        throughout(0, FOREVER, or(not(often), not(eventuallyNever))),
        throughout(0, FOREVER, or(not(seldom), sometime(-40, 0, often))),
        throughout(0, 1_000_000, sometime(0, 40, often)),
        Formulas.until(sometime(0, FOREVER, seldom), 0, FOREVER, eventuallyNever),
        throughout(0, 1_000_000, or(not(often), sometime(0, 1_000_000, never))),
        throughout(0, FOREVER, or(not(often), sometime(0, 1_000_000, seldom))),
        not(count(0, 0, 1_000_000, 1_000_000)),
        deep);
  }

  @ParameterizedTest
  @MethodSource("endlessRules")
  void anInstanceThatStaysOpenDoesNotGrow(Formula formula) {
    Random random = new Random(1);
    Facts facts = new Facts();
    facts.reset(3);
    for (long epoch = 0; epoch < 4_000; epoch++) {
      facts.match(0, 0, epoch, random.nextInt(2));
      facts.match(1, 1, epoch, random.nextInt(30) / 29);
      if (epoch % 100 == 99) {
        for (int slot = 0; slot < 3; slot++) {
          facts.heard(slot, epoch);
        }
        Residual residual = Residual.of(formula, 0, facts);
        residual.trim(facts);
        formula = residual.formula();
        assertThat(EVALUATOR.forecast(formula, 0, facts).isProved()).isFalse();
        assertThat(facts.size()).isLessThan(45);
        assertThat(bytesOf(formula)).hasSizeLessThan(8_000);
      }
    }
  }

  private static byte[] bytesOf(Formula formula) {
    ByteWriter out = new ByteWriter();
    FormulaCodec.write(formula, out);
    return out.toByteArray();
  }
}
