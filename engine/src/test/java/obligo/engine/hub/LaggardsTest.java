package obligo.engine.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import obligo.protocol.Coverage;
import org.junit.jupiter.api.Test;

/** A group of 300, of which the first hundred fall behind after epoch 10. */
class LaggardsTest {
  private static final int MEMBERS = 300;
  private static final int SLOW = 100;

  private final Agenda agenda = new Agenda(/* cheapNames= */ 0);
  private final Group group =
      new Group(agenda, IntStream.range(0, MEMBERS).toArray(), new long[MEMBERS]);
  private final Legs ofAll = legsAsking(_ -> true);
  private final LateList behind = new LateList();
  private long nowMs;

  @Test
  void aBatchNamesFewOfThoseThatMoveAndWaitsForTheRest() {
    fallBehind();

    Coverage coverage = ofAll.coverage(Coverage.NOTHING, behind);

    assertThat(coverage.late()).hasSize(Laggards.MOST_NAMED);
    assertThat(coverage.least()).isEqualTo(20);
    assertThat(coverage.through()).isEqualTo(20 + Laggards.MOST_NAMED);
  }

  @Test
  void oneThatAsksFewOfThemDoesNotWaitForTheOthers() {
    Legs ofSome = legsAsking(node -> node == 50 || node >= SLOW);
    fallBehind();

    assertThat(ofSome.coverage(Coverage.NOTHING, behind).through()).isEqualTo(210);
    assertThat(ofSome.coverage(Coverage.NOTHING, behind).late())
        .containsExactly(new Coverage.Late(50, 70));
  }

  @Test
  void inAnOverloadTheSilentAreNamedOnlyAfterALongWhile() {
    fallBehind();
    Coverage told = ofAll.coverage(Coverage.NOTHING, behind);

    waitFor(5_000);
    assertThat(ofAll.coverage(told, behind)).isEqualTo(told);
    waitFor(6_000);

    assertThat(ofAll.coverage(told, behind).through()).isEqualTo(210);
    assertThat(ofAll.coverage(told, behind).late())
        .containsExactlyElementsOf(
            IntStream.range(0, SLOW).mapToObj(node -> new Coverage.Late(node, 20 + node)).toList());
  }

  @Test
  void theSilentAreNamedThoughOthersGoOnLagging() {
    reach(_ -> 10);
    for (int turn = 1; turn <= 60; turn++) {
      long epoch = 10 + 2L * turn;
      reach(node -> node < SLOW / 2 ? 10 : node < SLOW ? epoch : epoch + 10);
    }

    assertThat(ofAll.coverage(Coverage.NOTHING, behind).through()).isEqualTo(130);
    assertThat(ofAll.coverage(Coverage.NOTHING, behind).late()).hasSize(SLOW / 2);
  }

  @Test
  void noEpochGoesBackWhenTheSilentMoveAgain() {
    fallBehind();
    waitFor(11_000);
    Coverage told = ofAll.coverage(Coverage.NOTHING, behind);

    reach(node -> node < SLOW ? 25 + node : 220);
    Coverage next = ofAll.coverage(told, behind);

    for (int node = 0; node < MEMBERS; node++) {
      int[] place = {node};
      assertThat(next.leastAt(place))
          .isBetween(told.leastAt(place), node < SLOW ? 25L + node : 220L);
    }
    assertThat(next.least()).isEqualTo(25);
  }

  @Test
  void manyThatFallSilentTogetherAreNamedAfterASecond() {
    reach(_ -> 10);
    for (int turn = 1; turn <= 6; turn++) {
      long epoch = 10 + 2L * turn;
      reach(node -> node < SLOW ? 10 : epoch);
    }

    assertThat(ofAll.coverage(Coverage.NOTHING, behind).through()).isEqualTo(22);
    assertThat(ofAll.coverage(Coverage.NOTHING, behind).late()).hasSize(SLOW);
  }

  /** Nobody speaks meanwhile. */
  private void waitFor(long durationMs) {
    nowMs += durationMs;
    while (agenda.dueMs() < nowMs) {
      agenda.answer(agenda.dueMs(), 1);
    }
  }

  private void fallBehind() {
    reach(_ -> 10);
    for (int turn = 0; turn <= 10; turn++) {
      long step = turn;
      reach(node -> node < SLOW ? 10 + step + node : 200 + step);
    }
  }

  private void reach(IntToLongFunction epochOf) {
    for (int node = 0; node < MEMBERS; node++) {
      long epoch = epochOf.applyAsLong(node);
      agenda.noteEpoch(node, epoch);
      group.advance(node, epoch, epoch);
    }
    agenda.answer(nowMs, 1);
    nowMs += 200;
    agenda.answer(nowMs, 1);
  }

  private Legs legsAsking(IntPredicate nodes) {
    var legs = new Legs();
    legs.add(
        group,
        0,
        1_000,
        new Legs.Leg() {
          @Override
          public boolean asks(int node) {
            return nodes.test(node);
          }

          @Override
          public void release() {
            throw new AssertionError("its window has not ended");
          }
        });
    return legs;
  }
}
