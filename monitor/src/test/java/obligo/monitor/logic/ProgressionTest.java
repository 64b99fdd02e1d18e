package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.monitor.logic.Term.Truth.FALSE;
import static obligo.monitor.logic.Term.Truth.TRUE;
import static obligo.monitor.logic.Term.Truth.UNKNOWN;
import static obligo.monitor.logic.Terms.not;
import static obligo.monitor.logic.Terms.or;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Instances of epoch 100, with one node for each of two probes. */
class ProgressionTest {
  private static final long ANCHOR = 100;
  private static final int A = 0;
  private static final int B = 1;

  private static final class Node implements Witness {
    final Sightings sightings = new Sightings();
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
    public Sightings sightings() {
      return sightings;
    }
  }

  private final Node a = new Node();
  private final Node b = new Node();
  private final Progression progression = new Progression();

  @Test
  void aCountComesDownAsItsWindowMovesOn() {
    a.sightings.addEvents(103, A, 1);
    a.through = 104;

    assertThat(progress(new Term.Count(A, 0, 30, 2))).isEqualTo(new Term.Count(A, 5, 30, 1));
    assertThat(progression.awaitedEpoch(0)).isEqualTo(130);
  }

  @Test
  void silenceProvesAbsenceOnlyUnderAMarkAndOutsideGaps() {
    Term some = new Term.Count(A, 0, 30, 1);
    assertThat(progress(some)).isEqualTo(some);

    a.through = 130;
    assertThat(progress(some)).isEqualTo(FALSE);

    a.gaps = EpochSet.of(110, 111);
    assertThat(progress(some)).isEqualTo(UNKNOWN);
  }

  @Test
  void theExcludedMiddleWaitsLikeAnyOtherFormula() {
    assertThat(progress(or(now(A), not(now(A))))).isInstanceOf(Term.Or.class);
  }

  @Test
  void oneNodesAnswerDecidesWhileAnotherIsSilent() {
    b.sightings.addEvents(102, B, 1);
    b.through = 102;

    assertThat(progress(eventually(10, or(now(A), now(B))))).isEqualTo(TRUE);
  }

  @Test
  void aPastOperatorUnderAFutureOneIsNotWaitedFor() {
    a.sightings.addEvents(100, A, 1);
    a.through = 100;
    Term eightAgo = new Term.Since(new Operands(TRUE, now(A)), 0, 8, 8);

    assertThat(progress(new Term.Until(new Operands(TRUE, eightAgo), 0, 8, 8))).isEqualTo(TRUE);
  }

  @Test
  void aChainSleepsUntilItsLastLinkCouldFail() {
    Term chain = eventually(20, Terms.and(now(A), new Term.Count(B, 0, 10, 1)));
    a.sightings.addEvents(115, A, 1);
    a.through = 116;
    b.through = 116;

    progress(chain);

    assertThat(progression.awaitedEpoch(0)).isEqualTo(125);
  }

  @Test
  void aResidualWithNoDeadlineDoesNotGrow() {
    Term never = not(new Term.Count(B, 0, FOREVER, 1));
    Term residual = not(eventually(FOREVER, Terms.and(now(A), not(never))));
    int length = 0;
    for (long epoch = ANCHOR; epoch < ANCHOR + 800; epoch++) {
      a.sightings.addEvents(epoch, A, 1);
      a.through = epoch;
      b.through = epoch;
      residual = progress(residual);
      length = epoch == ANCHOR + 200 ? residual.toString().length() : length;
    }

    assertThat(residual.toString()).hasSize(length);
    assertThat(Reach.of(residual).first()).isEqualTo(800);
  }

  private Term progress(Term term) {
    progression.begin(probe -> new Witness[] {probe == A ? a : b}, ANCHOR);
    return progression.progress(term);
  }

  private static Term now(int probe) {
    return new Term.Count(probe, 0, 0, 1);
  }

  private static Term eventually(long within, Term goal) {
    return new Term.Until(new Operands(TRUE, goal), 0, 0, within);
  }
}
