package obligo.logic;

import static obligo.logic.Formulas.and;
import static obligo.logic.Formulas.count;
import static obligo.logic.Formulas.not;
import static obligo.logic.Formulas.or;
import static obligo.logic.Formulas.sometime;
import static obligo.logic.Formulas.throughout;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Verdict.BROKEN;
import static obligo.model.Verdict.MET;
import static obligo.model.Verdict.UNDECIDED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.model.Epochs;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

class EvaluatorTest {
  private static final Evaluator EVALUATOR = new Evaluator();
  private static final Formula A = count(0, 0, 0, 1);
  private static final Formula B = count(1, 0, 0, 1);

  /** An instance whose nodes are late by different amounts, or closed. */
  private record Case(Formula formula, long epoch, World world, Random random) {
    Forecast forecast() {
      return forecast(world);
    }

    Forecast forecast(World other) {
      return EVALUATOR.forecast(formula, epoch, other.facts());
    }

    Verdict plain(World other) {
      return PlainProgression.verdict(formula, epoch, other, RandomFormulas.LOOK_BACK);
    }

    /** In a {@link World} a state is known again after a gap, which is a change. */
    boolean canFallSilent() {
      return IntStream.range(0, World.NODES)
          .allMatch(
              node ->
                  world.heard()[node] < 0
                      || world.heard()[node] == FOREVER
                      || world.isComplete(node, world.heard()[node]));
    }
  }

  private static void forRandomCases(Consumer<Case> check) {
    for (int seed = 0; seed < RandomFormulas.SEEDS; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      Formula formula = new RandomFormulas(random).next();
      World world =
          World.random(random)
              .advanced(
                  _ -> random.nextInt(6) == 0 ? FOREVER : random.nextInt(-1, World.EPOCHS - 4));
      try {
        check.accept(new Case(formula, random.nextInt(8), world, random));
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed + ": " + formula, failure);
      }
    }
  }

  @Test
  void provesMetAndBrokenExactlyWhenPlainProgressionDoes() {
    forRandomCases(
        each -> {
          Forecast forecast = each.forecast();
          assertThat(forecast.isProved() ? forecast.verdict() : UNDECIDED)
              .isEqualTo(each.plain(each.world()));
        });
  }

  @Test
  void gapsThatAreSharedCountAsThoseThatAreToldOneByOne() {
    forRandomCases(
        each -> {
          Facts shared = each.world().factsWithSharedGaps();
          assertThat(EVALUATOR.forecast(each.formula(), each.epoch(), shared))
              .isEqualTo(each.forecast());
          assertThat(EVALUATOR.wakeEpochs(each.formula(), each.epoch(), shared))
              .isEqualTo(EVALUATOR.wakeEpochs(each.formula(), each.epoch(), each.world().facts()));
        });
  }

  @Test
  void silenceProvesTheForecastAtItsDueEpochAndNoSooner() {
    forRandomCases(
        each -> {
          Forecast forecast = each.forecast();
          if (forecast.isProved() || !each.canFallSilent()) {
            return;
          }
          World silent = each.world().silent();
          World justBefore = silent.advanced(_ -> Math.min(forecast.due(), World.EPOCHS) - 1);
          assertThat(each.plain(justBefore)).isEqualTo(UNDECIDED);
          assertThat(each.forecast(justBefore)).isEqualTo(forecast);
          if (forecast.due() < World.EPOCHS) {
            World atDue = silent.advanced(_ -> forecast.due());
            assertThat(each.plain(atDue)).isEqualTo(forecast.verdict());
            assertThat(each.forecast(atDue)).isEqualTo(proved(forecast.verdict()));
          }
        });
  }

  @Test
  void nothingIsProvedUntilSomeNodeCrossesAWakeEpoch() {
    forRandomCases(
        each -> {
          if (each.forecast().isProved() || !each.canFallSilent()) {
            return;
          }
          long[] wakes = EVALUATOR.wakeEpochs(each.formula(), each.epoch(), each.world().facts());
          World stalled =
              each.world()
                  .silent()
                  .advanced(
                      now ->
                          Math.min(
                                  World.EPOCHS,
                                  Arrays.stream(wakes)
                                      .filter(wake -> wake > now)
                                      .min()
                                      .orElse(FOREVER))
                              - 1);
          assertThat(each.forecast(stalled).isProved()).isFalse();
        });
  }

  @Test
  void noFutureChangesAnUndecided() {
    forRandomCases(
        each -> {
          for (int i = 0; i < 10 && each.forecast().equals(proved(UNDECIDED)); i++) {
            World future = each.world().withAnotherFuture(each.random()).advanced(_ -> FOREVER);
            assertThat(each.plain(future)).isEqualTo(UNDECIDED);
          }
        });
  }

  @Test
  void aVerdictIsProvedOnceAllThatCouldBeReadHasEnded() {
    forRandomCases(
        each -> {
          World world = each.world().advanced(now -> now);
          for (SlotUse use : SlotUse.of(each.formula(), each.epoch(), each.epoch())) {
            for (int node : World.nodesOf(use.slot())) {
              world.heard()[node] = Math.max(world.heard()[node], use.last());
            }
          }
          assertThat(each.forecast(world).isProved()).isTrue();
        });
  }

  @Test
  void runsOfVerdictsAreThoseOfTheSingleInstances() {
    forRandomCases(
        each -> {
          Facts facts = each.world().facts();
          List<String> expected = new ArrayList<>();
          for (long epoch = each.epoch(); epoch <= World.EPOCHS; epoch++) {
            Forecast forecast = EVALUATOR.forecast(each.formula(), epoch, facts);
            if (forecast.isProved()) {
              expected.add(epoch + " " + forecast.verdict());
            }
          }
          List<String> found = new ArrayList<>();
          EVALUATOR.verdicts(
              each.formula(),
              each.epoch(),
              World.EPOCHS,
              facts,
              (from, to, verdict) ->
                  LongStream.rangeClosed(from, to)
                      .forEach(epoch -> found.add(epoch + " " + verdict)));
          assertThat(found).isEqualTo(expected);
        });
  }

  @Test
  void aLateNodeDoesNotHoldUpWhatAnotherCanProve() {
    Formula either = or(throughout(0, 5, not(A)), throughout(0, 10, not(B)));
    assertThat(EVALUATOR.wakeEpochs(either, 0, heard(2, 5))).containsExactly(5, 10);
    assertThat(EVALUATOR.forecast(either, 0, heard(2, 10))).isEqualTo(proved(MET));
  }

  @Test
  void theLongestWindowsAreJudgedToTheEpoch() {
    long half = Epochs.MAX / 2;
    Formula answered = throughout(0, half, or(not(A), sometime(0, half, B)));
    Facts facts = heard(half, half);
    facts.match(0, 0, half - 7, 1);
    facts.match(1, 1, half - 8, 1);
    assertThat(EVALUATOR.forecast(answered, 0, facts))
        .isEqualTo(new Forecast(BROKEN, Epochs.MAX - 7));
  }

  @Test
  void aChainOfAHundredEndlessOperatorsIsJudged() {
    Formula chain = B;
    for (int level = 0; level < 50; level++) {
      chain = Formulas.unless(A, Formulas.until(not(A), 0, FOREVER, chain));
    }
    Facts facts = heard(1_000, 1_000);
    LongStream.range(0, 40).forEach(i -> facts.match(0, 0, 10 * i, 1));
    assertThat(EVALUATOR.forecast(chain, 0, facts).isProved()).isFalse();
    facts.match(1, 1, 1_000, 1);
    assertThat(EVALUATOR.forecast(chain, 0, facts)).isEqualTo(proved(MET));
  }

  @Test
  void anEndlessRuleIsUndecidedAsSoonAsNothingCouldDecideIt() {
    Formula formula = and(A, sometime(0, FOREVER, B));
    Facts facts = heard(3, 3);
    facts.gap(0, 0, 0, 0);
    assertThat(EVALUATOR.forecast(formula, 0, facts).due()).isEqualTo(FOREVER);
    facts.match(1, 1, 2, 1);
    assertThat(EVALUATOR.forecast(formula, 0, facts)).isEqualTo(proved(UNDECIDED));
  }

  @Test
  void aSumOfStatesWaitsForALateMemberThatMayBeInIt() {
    Facts facts = heard(9, 9);
    facts.heard(0, 9, LateNodes.of(Stream.of(new LateNodes.Late(2, 4))));
    facts.state(0, Facts.ANY_NODE, 0, 1, 0);
    assertThat(EVALUATOR.forecast(Formulas.nodes(0, true, 3, 1), 6, facts))
        .isEqualTo(new Forecast(MET, 6));
  }

  @Test
  void simplifyingDoesNotMakeUpEpochsBeforeTheFirst() {
    Facts facts = heard(9, 9);
    facts.match(0, 0, 1, 1);
    for (Formula operand : List.of(Formula.Constant.TRUE, sometime(0, 5, A))) {
      assertThat(EVALUATOR.forecast(sometime(-2, -1, operand), 0, facts)).isEqualTo(proved(BROKEN));
      assertThat(EVALUATOR.forecast(sometime(-2, -1, operand), 1, facts)).isEqualTo(proved(MET));
    }
  }

  private static Facts heard(long first, long second) {
    Facts facts = new Facts();
    facts.reset(2);
    facts.heard(0, first);
    facts.heard(1, second);
    return facts;
  }

  private static Forecast proved(Verdict verdict) {
    return new Forecast(verdict, Forecast.PROVED);
  }
}
