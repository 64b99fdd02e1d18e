package obligo.monitor.obligation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.plan.NodeSet;
import org.junit.jupiter.api.Test;

/** A journal is spelled with a letter for each epoch: a gap, a restate, or a plain seal. */
class GapsTest {
  private static final int EPOCHS = 16;

  @Test
  void whatSeveralMonitorsOfANodeSaidAddsUpInAnyOrder() {
    for (int seed = 0; seed < 2_000; seed++) {
      var random = new SplittableRandom(seed);
      String journal =
          String.join(
              "", random.ints(EPOCHS, 0, 4).mapToObj(List.of("g", "r", "s", "s")::get).toList());
      Gaps all = Gaps.NONE;
      int known = 0;
      int firstReadable = 0;
      for (int report = 0; report < 3; report++) {
        int end = random.nextInt(EPOCHS + 1);
        int first = random.nextBoolean() ? 0 : random.nextInt(end + 1);
        known = Math.max(known, end);
        firstReadable = Math.max(firstReadable, first);

        all = all.union(gaps(journal.substring(0, end), first));

        assertAgrees(all, journal.substring(0, known), firstReadable, seed);
      }
    }
  }

  @Test
  void aTableGivesAGroupTheGapsOfAllItsMembersAsSoonAsTheyAreAdded() {
    var table = new GapTable();
    NodeSet group = NodeSet.of(0, 1);
    table.add(0, gaps("gs", 0));
    table.add(2, gaps("sssg", 0));
    assertThat(table.unknownEvents(group)).isEqualTo(EpochSet.of(0, 1));

    table.add(1, gaps("sg", 0));

    assertThat(table.unknownEvents(group)).isEqualTo(EpochSet.of(0, 2));
  }

  @Test
  void aTableSaysOnceThatANodeHasRestated() {
    var table = new GapTable();
    List<Integer> restated = new ArrayList<>();
    table.onRestate(restated::add);

    List.of("g", "gr", "gr", "grsg").forEach(journal -> table.add(3, gaps(journal, 0)));

    assertThat(restated).containsExactly(3);
  }

  private static void assertAgrees(Gaps gaps, String journal, int firstReadable, int seed) {
    for (int epoch = 0; epoch < journal.length(); epoch++) {
      boolean isGone = epoch < firstReadable;
      assertThat(gaps.unknownEvents().contains(epoch))
          .as("events of epoch %d in %s, with seed %d", epoch, journal, seed)
          .isEqualTo(isGone || journal.charAt(epoch) == 'g');
      assertThat(gaps.unknownStates(false).contains(epoch))
          .as("states of epoch %d in %s, with seed %d", epoch, journal, seed)
          .isEqualTo(isGone || journal.lastIndexOf('g', epoch) > journal.lastIndexOf('r', epoch));
    }
  }

  private static Gaps gaps(String journal, long firstReadable) {
    return new Gaps(where(journal, 'g'), where(journal, 'r'), EpochSet.NONE, firstReadable);
  }

  private static EpochSet where(String journal, char letter) {
    var epochs = new EpochSet.Builder();
    for (int at = journal.indexOf(letter); at >= 0; at = journal.indexOf(letter, at + 1)) {
      epochs.add(at, at + 1L);
    }
    return epochs.build();
  }
}
