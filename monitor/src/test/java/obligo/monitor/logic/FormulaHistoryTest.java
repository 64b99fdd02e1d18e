package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.monitor.logic.CoreFormula.Count;
import obligo.monitor.logic.CoreFormula.Truth;
import obligo.monitor.logic.Timeline.Mode;
import org.junit.jupiter.api.Test;

/** A history that is given one slice at a time says what a timeline of all the answers does. */
class FormulaHistoryTest {
  private static final int EPOCHS = 160;
  private static final int QUERIES = 3;

  private record Answer(long through, EpochSet gaps, MatchSeries series) implements NodeAnswer {}

  /** By query, node and epoch, how many events match. Both nodes close after the last epoch. */
  private record Trace(int[][][] counts, EpochSet gaps) {
    Knowledge from(long first, long through) {
      return from(first, through, through);
    }

    /** The second node has answered only for the epochs up to and including {@code second}. */
    Knowledge from(long first, long through, long second) {
      return query ->
          new NodeAnswer[] {
            new Answer(through, gaps, series(query, 0, first, through)),
            new Answer(second, EpochSet.of(EPOCHS, FOREVER), series(query, 1, first, second))
          };
    }

    private MatchSeries series(int query, int node, long first, long through) {
      var series = new MatchSeries();
      for (long epoch = first; epoch <= Math.min(through, EPOCHS - 1); epoch++) {
        if (counts[query][node][(int) epoch] > 0) {
          series.addEvents(epoch, query, counts[query][node][(int) epoch]);
        }
      }
      return series;
    }
  }

  @Test
  void itAgreesWithATimelineAfterEverySlice() {
    for (int seed = 0; seed < 1_000; seed++) {
      var random = new Random(seed);
      Trace trace = trace(random);
      CoreFormula formula = formula(random, 1 + random.nextInt(4));
      long first = random.nextInt(EPOCHS / 2);
      EpochSet wanted =
          EpochSet.of(first, first + 1 + (random.nextBoolean() ? 0 : random.nextInt(70)));
      var history = new FormulaHistory(formula, first, wanted.end(0));
      Timeline last = Timeline.forgetful(trace.from(0, FOREVER));
      String name = "seed " + seed;

      while (history.next() < FOREVER) {
        long through = history.next() >= EPOCHS ? FOREVER : history.next() + random.nextInt(12);
        history.read(trace.from(history.next(), through), through);

        Truths truths = history.truths();
        Timeline now = Timeline.forgetful(trace.from(0, through));
        EpochSet settled = wanted.intersection(EpochSet.of(0, truths.firstUnsettled()));
        for (Mode mode : Mode.values()) {
          assertThat(truths.where(mode).intersection(wanted))
              .as(name)
              .isEqualTo(now.where(formula, mode).intersection(wanted));
          assertThat(truths.where(mode).intersection(settled))
              .as(name)
              .isEqualTo(last.where(formula, mode).intersection(settled));
        }
        assertThat(truths.firstUnsettled())
            .as(name)
            .isGreaterThanOrEqualTo(
                Math.min(FOREVER, plus(plus(through, 1), -Reach.of(formula).last())));
      }
    }
  }

  @Test
  void itReadsAnUnknownPastAsAGap() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      Trace trace = trace(random);
      CoreFormula formula = formula(random, 1 + random.nextInt(4));
      var past = new UnknownPast(random.nextBoolean() ? 3 : 17_990_000_000L, _ -> false);
      EpochSet wanted = EpochSet.of(random.nextInt(5), 20);
      var history = new FormulaHistory(formula, wanted.start(0), wanted.end(0), past);
      while (history.next() < FOREVER) {
        long through = history.next() >= EPOCHS ? FOREVER : history.next() + random.nextInt(12);
        history = history.copy();
        history.read(trace.from(history.next(), through), through);
      }

      Timeline whole = Timeline.forgetful(past.before(trace.from(0, FOREVER)));
      for (Mode mode : Mode.values()) {
        assertThat(history.truths().where(mode).intersection(wanted))
            .as("seed " + seed)
            .isEqualTo(past.movedBack(whole.where(formula, mode)).intersection(wanted));
      }
    }
  }

  @Test
  void aCopyReadsOnWithoutOneNodeAndLeavesItsOriginalAlone() {
    for (int seed = 0; seed < 1_000; seed++) {
      var random = new Random(seed);
      Trace trace = trace(random);
      CoreFormula formula = formula(random, 1 + random.nextInt(4));
      EpochSet wanted = EpochSet.of(random.nextInt(40), 80);
      var history = new FormulaHistory(formula, wanted.start(0), 80);
      long silent = history.next() + random.nextInt(80);
      history.read(trace.from(history.next(), silent), silent);

      FormulaHistory copy = history.copy();
      while (copy.next() < FOREVER) {
        long through = copy.next() >= EPOCHS ? FOREVER : copy.next() + random.nextInt(12);
        copy.read(trace.from(copy.next(), through, silent), through);
      }
      history.read(trace.from(history.next(), FOREVER), FOREVER);

      for (Mode mode : Mode.values()) {
        Timeline without = Timeline.forgetful(trace.from(0, FOREVER, silent));
        Timeline with = Timeline.forgetful(trace.from(0, FOREVER));
        assertThat(copy.truths().where(mode).intersection(wanted))
            .as("seed " + seed)
            .isEqualTo(without.where(formula, mode).intersection(wanted));
        assertThat(history.truths().where(mode).intersection(wanted))
            .as("seed " + seed)
            .isEqualTo(with.where(formula, mode).intersection(wanted));
      }
    }
  }

  @Test
  void aResidualSaysTheSameFromTheEpochsThatItReads() {
    for (int seed = 0; seed < 1_000; seed++) {
      var random = new Random(seed);
      Trace trace = trace(random);
      CoreFormula formula = formula(random, 1 + random.nextInt(4));
      long epoch = random.nextInt(EPOCHS / 2);
      var history = new FormulaHistory(formula, epoch, epoch + 1);
      Truth truth = Timeline.forgetful(trace.from(0, FOREVER)).truthAt(formula, epoch);

      while (history.next() < FOREVER) {
        long through = history.next() >= EPOCHS ? FOREVER : history.next() + random.nextInt(12);
        history.read(trace.from(history.next(), through), through);

        CoreFormula left = history.residual();
        long first = Math.clamp(epoch + Reach.of(left).first(), 0, EPOCHS);
        assertThat(Timeline.forgetful(trace.from(first, FOREVER)).truthAt(left, epoch))
            .as("seed " + seed)
            .isEqualTo(truth);
      }
      assertThat(history.residual()).as("seed " + seed).isEqualTo(truth);
    }
  }

  @Test
  void whatIsSettledTakesNoRoom() {
    CoreFormula changing = Formulas.or(now(0), Formulas.not(now(1)));
    CoreFormula formula =
        Formulas.and(
            List.of(
                Formulas.not(until(Truth.TRUE, Formulas.not(changing))),
                new CoreFormula.Since(new Operands(changing, now(0)), 200_000, 0, 200_000),
                new Count(0, 0, 300_000, 140_000)));

    assertThat(bytesAfter(200_000, formula, epoch -> epoch % 2 == 0)).isLessThan(20_000);
  }

  @Test
  void epochsThatWaitForALaterOneTakeAboutABitEach() {
    List<CoreFormula> waiting =
        IntStream.range(0, 100)
            .mapToObj(i -> Formulas.and(now(0), new Count(2, 0, 100_000 + i, 1)))
            .toList();
    CoreFormula formula = until(Truth.TRUE, Formulas.or(waiting));

    // Each has 10,000 runs, which as such would take 16 MB between them.
    assertThat(bytesAfter(20_000, formula, epoch -> epoch % 2 == 0)).isLessThan(600_000);
  }

  /** The instance of epoch 0 stays open. Queries 0 and 1 match in the same epochs, and 2 never. */
  private static long bytesAfter(int epochs, CoreFormula formula, LongPredicate matches) {
    var history = new FormulaHistory(formula, 0, 1);
    while (history.next() < epochs) {
      long through = history.next() + 999;
      history.read(
          query -> {
            var series = new MatchSeries();
            LongStream.rangeClosed(history.next(), query < 2 ? through : -1)
                .filter(matches)
                .forEach(epoch -> series.addEvents(epoch, query, 1));
            return new NodeAnswer[] {new Answer(through, EpochSet.NONE, series)};
          },
          through);
    }
    assertThat(history.truths().firstUnsettled()).isZero();
    return history.bytes();
  }

  private static CoreFormula now(int query) {
    return new Count(query, 0, 0, 1);
  }

  private static CoreFormula until(CoreFormula hold, CoreFormula goal) {
    return new CoreFormula.Until(new Operands(hold, goal), 0, 0, 1_000_000);
  }

  private static Trace trace(Random random) {
    int[][][] counts = new int[QUERIES][2][EPOCHS];
    for (int[][] ofQuery : counts) {
      double density = List.of(0.02, 0.3, 0.8).get(random.nextInt(3));
      for (int[] ofNode : ofQuery) {
        for (int epoch = 0; epoch < EPOCHS; epoch++) {
          ofNode[epoch] = random.nextDouble() < density ? 1 + random.nextInt(2) : 0;
        }
      }
    }
    EpochSet gaps = EpochSet.of(EPOCHS, FOREVER);
    for (int left = random.nextInt(4); left > 0; left--) {
      int start = random.nextInt(EPOCHS);
      gaps = gaps.union(EpochSet.of(start, start + 1 + random.nextInt(4)));
    }
    return new Trace(counts, gaps);
  }

  private static CoreFormula formula(Random random, int depth) {
    int at = random.nextInt(3) == 0 ? random.nextInt(20) : 0;
    int from = random.nextBoolean() ? 0 : random.nextInt(20);
    long to = random.nextInt(6) == 0 ? FOREVER : from + random.nextInt(1 << random.nextInt(6));
    if (depth == 0) {
      int query = random.nextInt(QUERIES);
      int back = random.nextInt(2) * random.nextInt(40);
      return switch (random.nextInt(8)) {
        case 0 -> Truth.values()[random.nextInt(3)];
        case 1, 2 -> now(query);
        case 3, 4 -> new CoreFormula.Nodes(query, false, at, 1 + random.nextInt(2));
        default ->
            new Count(
                query, from - back, plus(to, -back), 1 + random.nextInt(1 << random.nextInt(6)));
      };
    }
    CoreFormula left = random.nextInt(4) == 0 ? Truth.TRUE : formula(random, random.nextInt(depth));
    CoreFormula right = formula(random, depth - 1);
    var operands = new Operands(left, right);
    CoreFormula formula =
        switch (random.nextInt(7)) {
          case 0 -> Formulas.and(left, right);
          case 1 -> Formulas.or(left, right);
          case 2 -> new CoreFormula.Unless(operands, at);
          case 3, 4 -> new CoreFormula.Until(operands, at, at + from, plus(to, at));
          default -> new CoreFormula.Since(operands, at, from, Math.min(to, 1_000));
        };
    return random.nextInt(3) == 0 ? Formulas.not(formula) : formula;
  }
}
