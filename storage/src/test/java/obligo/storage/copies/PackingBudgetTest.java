package obligo.storage.copies;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import obligo.storage.copies.Packer.Effort;
import org.junit.jupiter.api.Test;

class PackingBudgetTest {
  private long nowMs;
  private long packingMs;
  private int followersSlowdown = 1;
  private final PackingBudget budget =
      new PackingBudget(() -> nowMs * 1_000_000, () -> followersSlowdown);

  @Test
  void aLeaderThatHasTimeModelsEveryEntry() {
    assertThat(pack(100, 18, 80)).containsOnly(Effort.MODEL);
  }

  @Test
  void oneThatIsShortOfTimeDeflatesSome() {
    assertThat(pack(100, 30, 70)).containsOnly(Effort.MODEL, Effort.DEFLATE);
  }

  @Test
  void evenABacklogIsPackedForAFifthOfTheTime() {
    assertThat(pack(1000, 60, 10)).contains(Effort.NONE);
    assertThat((double) packingMs / nowMs).isBetween(0.19, 0.22);
  }

  @Test
  void aBacklogBehindANarrowLinkIsModelled() {
    assertThat(pack(100, 60, 400)).containsOnly(Effort.MODEL);
  }

  @Test
  void aStarvedFollowerIsSparedByALeaderThatHasTime() {
    followersSlowdown = 10;

    assertThat(pack(100, 10, 90).subList(10, 100)).doesNotContain(Effort.MODEL);
  }

  @Test
  void aLongPauseInTheMidstOfAnEntryIsForgottenWithinASecond() {
    var _ = pack(1, 60_000, 0);

    assertThat(pack(20, 2, 100).subList(10, 20)).containsOnly(Effort.MODEL);
  }

  /** To deflate takes half as long as to model. */
  private List<Effort> pack(int entries, long modelMs, long betweenMs) {
    List<Effort> efforts = new ArrayList<>();
    for (int i = 0; i < entries; i++) {
      efforts.add(budget.begin());
      long ms = modelMs * (Effort.NONE.ordinal() - efforts.getLast().ordinal()) / 2;
      packingMs += ms;
      nowMs += ms;
      budget.end();
      nowMs += betweenMs;
    }
    return efforts;
  }
}
