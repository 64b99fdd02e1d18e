package obligo.monitor.logic;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;
import static obligo.monitor.logic.CoreFormula.Truth.TRUE;
import static obligo.monitor.logic.CoreFormula.Truth.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.monitor.logic.CoreFormula.TemporalLiteral;
import obligo.monitor.logic.CoreFormula.Truth;
import org.junit.jupiter.api.Test;

/** Random formulas under random answers, against a {@link Timeline}, which has no shortcuts. */
class FlatEvaluatorTest {
  private static final int SEEDS = 40_000;

  // Queries 0 and 1 count events, 2 counts the nodes that have an event, and 3 those with a state.
  private static final int EVENT_NODES = 2;
  private static final int STATE_NODES = 3;

  private record Answer(long through, EpochSet gaps, MatchSeries series) implements NodeAnswer {}

  private final Progression progression = new Progression(FOREVER);

  @Test
  void aFormulaHasTheTruthOfItsTimelineAndIsNotDecidedBeforeWhatItAwaits() {
    int[] outcomes = new int[Truth.values().length];
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      long anchor = random.nextInt(100);
      Knowledge knowledge = knowledge(random, anchor);
      CoreFormula formula = formula(random, 2);
      int[] code = FlatCode.of(formula);
      progression.begin(knowledge, anchor);
      Truth truth = code == null ? null : progression.judge(code);

      if (truth != null) {
        outcomes[truth.ordinal()]++;
        assertThat(truth)
            .as("seed %d", seed)
            .isEqualTo(new Timeline(knowledge).truthAt(formula, anchor));
      }
      if (truth == UNKNOWN) {
        Knowledge later = query -> advanced(knowledge.nodeAnswers(query), awaitedOf(query) - 1);
        assertThat(new Timeline(later).truthAt(formula, anchor))
            .as("seed %d", seed)
            .isEqualTo(UNKNOWN);
      } else {
        assertThat(progression.awaited().size()).as("seed %d", seed).isZero();
      }
    }
    for (int count : outcomes) {
      assertThat(count).isGreaterThan(SEEDS / 20);
    }
  }

  @Test
  void itLeavesAWindowThatMustMoveOnToProgression() {
    int[] code = requireNonNull(FlatCode.of(new CoreFormula.Count(0, 0, 1_000, 1)));
    var moving = new Progression(64);

    moving.begin(_ -> new NodeAnswer[] {new Answer(63, EpochSet.NONE, new MatchSeries())}, 0);
    assertThat(moving.judge(code)).isEqualTo(UNKNOWN);

    moving.begin(_ -> new NodeAnswer[] {new Answer(64, EpochSet.NONE, new MatchSeries())}, 0);
    assertThat(moving.judge(code)).isNull();
  }

  /** It fails for a query that is not awaited at all, since its obligation would be dropped. */
  private long awaitedOf(int query) {
    Awaited awaited = progression.awaited();
    return IntStream.range(0, awaited.size())
        .filter(i -> awaited.query(i) == query)
        .mapToLong(awaited::epoch)
        .min()
        .orElseThrow();
  }

  private static NodeAnswer[] advanced(NodeAnswer[] answers, long epoch) {
    return Arrays.stream(answers)
        .map(
            each ->
                new Answer(
                    Math.max(each.through(), Math.min(epoch, 1_000)), each.gaps(), each.series()))
        .toArray(NodeAnswer[]::new);
  }

  private static CoreFormula formula(SplittableRandom random, int depth) {
    long from = random.nextInt(-20, 5);
    return switch (random.nextInt(depth == 0 ? 4 : 8)) {
      case 0 ->
          new CoreFormula.Count(
              random.nextInt(2),
              from,
              random.nextInt(8) == 0 ? FOREVER : from + random.nextInt(80),
              1 + random.nextInt(3));
      case 1 -> nodes(random);
      case 2, 3 ->
          nested(
              random,
              new Operands(random.nextBoolean() ? TRUE : operand(random, 2), operand(random, 2)));
      case 4, 5 -> Formulas.not(formula(random, depth - 1));
      case 6 -> Formulas.and(formula(random, depth - 1), formula(random, depth - 1));
      default -> Formulas.or(formula(random, depth - 1), formula(random, depth - 1));
    };
  }

  private static TemporalLiteral nested(SplittableRandom random, Operands operands) {
    long at = random.nextInt(4) == 0 ? random.nextInt(5) : 0;
    long length = random.nextBoolean() ? random.nextInt(12) : 60 + random.nextInt(6);
    long from = random.nextBoolean() ? 0 : random.nextLong(length + 1);
    return random.nextBoolean()
        ? new CoreFormula.Until(operands, at, at + from, at + length)
        : new CoreFormula.Since(operands, at, from, length);
  }

  private static CoreFormula operand(SplittableRandom random, int depth) {
    long from = random.nextBoolean() ? 0 : random.nextInt(-20, 5);
    long to = random.nextBoolean() ? from : from + random.nextInt(80);
    return switch (random.nextInt(depth == 0 ? 3 : 7)) {
      case 0, 1 -> new CoreFormula.Count(random.nextInt(2), from, to, 1);
      case 2 -> nodes(random);
      case 3, 4 -> Formulas.not(operand(random, depth - 1));
      case 5 -> Formulas.and(operand(random, depth - 1), operand(random, depth - 1));
      default -> Formulas.or(operand(random, depth - 1), operand(random, depth - 1));
    };
  }

  private static CoreFormula.Nodes nodes(SplittableRandom random) {
    boolean ofState = random.nextBoolean();
    return new CoreFormula.Nodes(
        ofState ? STATE_NODES : EVENT_NODES, ofState, random.nextInt(3), 1 + random.nextInt(4));
  }

  private static Knowledge knowledge(SplittableRandom random, long anchor) {
    NodeAnswer[][] byQuery = new NodeAnswer[STATE_NODES + 1][];
    for (int each = 0; each < byQuery.length; each++) {
      int query = each;
      byQuery[query] =
          Stream.generate(() -> answer(random, query, anchor))
              .limit(1 + random.nextInt(query < EVENT_NODES ? 2 : 7))
              .toArray(NodeAnswer[]::new);
    }
    return query -> byQuery[query];
  }

  private static NodeAnswer answer(SplittableRandom random, int query, long anchor) {
    var series = new MatchSeries();
    int spacing = random.nextBoolean() ? 4 : 60;
    for (long epoch = random.nextInt(spacing);
        epoch < anchor + 100;
        epoch += 1 + random.nextInt(spacing)) {
      if (query == STATE_NODES) {
        series.setState(epoch, query, random.nextInt(random.nextInt(200) == 0 ? 3 : 2));
      } else {
        series.addEvents(epoch, query, 1);
      }
    }
    long gap = random.nextInt(200);
    return new Answer(
        random.nextInt(8) == 0 ? FOREVER : Math.max(-1, anchor + random.nextInt(-10, 70)),
        random.nextInt(30) == 0 ? EpochSet.of(gap, gap + 1 + random.nextInt(3)) : EpochSet.NONE,
        series);
  }
}
