package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.monitor.logic.CoreFormula.Truth.FALSE;
import static obligo.monitor.logic.CoreFormula.Truth.TRUE;
import static obligo.monitor.logic.CoreFormula.Truth.UNKNOWN;
import static obligo.monitor.logic.Formulas.not;
import static obligo.monitor.logic.Formulas.or;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Instances of epoch 100, with one node for each of two queries. */
class ProgressionTest {
  private static final long ANCHOR = 100;
  private static final int A = 0;
  private static final int B = 1;

  private static final class Node implements NodeAnswer {
    final MatchSeries series = new MatchSeries();
    long through = ANCHOR - 1;
    EpochSet gaps = EpochSet.NONE;

    @Override
    public long through() {
      return through;
    }

    @Override
    public EpochSet gaps() {
      return gaps;
    }

    @Override
    public MatchSeries series() {
      return series;
    }
  }

  private final Node a = new Node();
  private final Node b = new Node();
  private final Progression progression = new Progression();

  @Test
  void aCountComesDownAsItsWindowMovesOn() {
    a.series.addEvents(103, A, 1);
    a.through = 104;

    assertThat(progress(new CoreFormula.Count(A, 0, 30, 2)))
        .isEqualTo(new CoreFormula.Count(A, 5, 30, 1));
    assertThat(progression.awaited().epoch(0)).isEqualTo(130);
  }

  @Test
  void silenceProvesAbsenceOnlyUnderAMarkAndOutsideGaps() {
    CoreFormula some = new CoreFormula.Count(A, 0, 30, 1);
    assertThat(progress(some)).isEqualTo(some);

    a.through = 130;
    assertThat(progress(some)).isEqualTo(FALSE);

    a.gaps = EpochSet.of(110, 111);
    assertThat(progress(some)).isEqualTo(UNKNOWN);
  }

  @Test
  void theExcludedMiddleWaitsLikeAnyOtherFormula() {
    assertThat(progress(or(now(A), not(now(A))))).isInstanceOf(CoreFormula.Or.class);
  }

  @Test
  void oneNodesAnswerDecidesWhileAnotherIsSilent() {
    b.series.addEvents(102, B, 1);
    b.through = 102;

    assertThat(progress(eventually(10, or(now(A), now(B))))).isEqualTo(TRUE);
  }

  @Test
  void aPastOperatorUnderAFutureOneIsNotWaitedFor() {
    a.series.addEvents(100, A, 1);
    a.through = 100;
    CoreFormula eightAgo = new CoreFormula.Since(new Operands(TRUE, now(A)), 0, 8, 8);

    assertThat(progress(new CoreFormula.Until(new Operands(TRUE, eightAgo), 0, 8, 8)))
        .isEqualTo(TRUE);
  }

  @Test
  void aChainSleepsUntilItsLastLinkCouldFail() {
    CoreFormula chain = eventually(20, Formulas.and(now(A), new CoreFormula.Count(B, 0, 10, 1)));
    a.series.addEvents(115, A, 1);
    a.through = 116;
    b.through = 116;

    progress(chain);

    assertThat(progression.awaited().epoch(0)).isEqualTo(125);
  }

  @Test
  void aResidualWithNoDeadlineDoesNotGrow() {
    CoreFormula never = not(new CoreFormula.Count(B, 0, FOREVER, 1));
    CoreFormula residual = not(eventually(FOREVER, Formulas.and(now(A), not(never))));
    int length = 0;
    for (long epoch = ANCHOR; epoch < ANCHOR + 800; epoch++) {
      a.series.addEvents(epoch, A, 1);
      a.through = epoch;
      b.through = epoch;
      residual = progress(residual);
      length = epoch == ANCHOR + 200 ? residual.toString().length() : length;
    }

    assertThat(residual.toString()).hasSize(length);
    assertThat(Reach.of(residual).first()).isEqualTo(800);
  }

  private CoreFormula progress(CoreFormula formula) {
    progression.begin(query -> new NodeAnswer[] {query == A ? a : b}, ANCHOR);
    return progression.progress(formula);
  }

  private static CoreFormula now(int query) {
    return new CoreFormula.Count(query, 0, 0, 1);
  }

  private static CoreFormula eventually(long within, CoreFormula goal) {
    return new CoreFormula.Until(new Operands(TRUE, goal), 0, 0, within);
  }
}
