package obligo.storage.copies;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PackingBudgetTest {
  private long nowMs;
  private long packingMs;
  private int followersSlowdown = 1;
  private final PackingBudget budget =
      new PackingBudget(() -> nowMs * 1_000_000, () -> followersSlowdown);

  @Test
  void aLeaderThatHasTimePacksEveryEntry() {
    assertThat(pack(1000, 9, 90)).doesNotContain("-");
  }

  @Test
  void oneThatIsShortOfTimePacksInLongStretches() {
    assertThat(pack(100, 25, 80)).matches("(p{10,}-{10,})+p*-*");
  }

  @Test
  void evenABacklogIsPackedForOnlyATenthOfTheTime() {
    var _ = pack(10_000, 20, 10);

    assertThat((double) packingMs / nowMs).isBetween(0.09, 0.12);
  }

  @Test
  void aBacklogBehindANarrowLinkIsPacked() {
    assertThat(pack(100, 40, 400)).doesNotContain("-");
  }

  @Test
  void soIsOneThatLeavesAWindowAtATime() {
    var marks = new StringBuilder();
    for (int window = 0; window < 10; window++) {
      marks.append(pack(12, 20, 0));
      nowMs += 12 * 400;
    }

    assertThat(marks).as("the entries that are packed").doesNotContain("-");
  }

  @Test
  void aSteadyStreamSavesUpNothingForABurst() {
    nowMs += 60_000;
    var _ = pack(100, 1, 99);

    assertThat(pack(20, 20, 0)).matches("p{8,9}-+");
  }

  @Test
  void aStarvedFollowerIsSparedByALeaderThatHasTime() {
    followersSlowdown = 10;

    assertThat(pack(1000, 5, 95).replace("-", "")).hasSizeBetween(150, 250);
  }

  @Test
  void aLongPauseInTheMidstOfAnEntryIsForgottenWithinTwoSeconds() {
    var _ = pack(1, 60_000, 0);

    assertThat(pack(40, 2, 100).substring(20)).doesNotContain("-");
  }

  /** Gives a "p" for each entry that is packed, and a "-" for each that is not. */
  private String pack(int entries, long packMs, long betweenMs) {
    var marks = new StringBuilder();
    for (int i = 0; i < entries; i++) {
      if (budget.tryBegin()) {
        packingMs += packMs;
        nowMs += packMs;
        budget.end();
        marks.append('p');
      } else {
        marks.append('-');
      }
      nowMs += betweenMs;
    }
    return marks.toString();
  }
}
