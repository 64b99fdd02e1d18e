package obligo.monitor.router;

import static obligo.model.Epochs.FOREVER;
import static obligo.monitor.plan.SamplePlans.CAPTURES;
import static obligo.monitor.router.RoutedCluster.SETTLERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import obligo.engine.Tuning;
import obligo.engine.Tuning.Choice;
import obligo.monitor.Budget;
import obligo.monitor.obligation.Feed;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.SamplePlans;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Template;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an obligation pays for having come late must end once the hub has caught up. */
class LateObligationTest {
  private static final NodeSet GROUP = NodeSet.of(0, 1, 2);
  private static final int KEY = 7;

  @ParameterizedTest
  @ValueSource(ints = {Tuning.WHOLE_KEYS, 20})
  void aMatchLongAfterTheSearchDoesNotWaitForTheJournal(int bits) {
    var run = start(bits, Choice.ALWAYS);
    passEpochs(run, 300);
    askAbout(run, KEY, within(2_000), 300);
    passEpochs(run, 50);
    var late = askAbout(run, KEY, within(2_000), 0);
    passEpochs(run, 250);
    assertThat(late.through()).isGreaterThan(590);

    RoutedCluster.Journal journal = run.cluster.journal(1);
    journal.hasSlowDisk = true;
    passEpochs(run, 1, KEY);
    passEpochs(run, 4);

    assertThat(late.heard(0, 1, 600)).isOne();
  }

  /** More come than the hub has room to copy at once. */
  @Test
  void aMemberThatIsAwayDoesNotKeepBackWhatTheOthersSay() {
    var run = start(Tuning.WHOLE_KEYS, Choice.NEVER);
    run.ask(0, within(2_000), 0, GROUP);
    passEpochs(run, 5);
    run.cluster.journal(2).isCutOff = true;
    passEpochs(run, 100);
    List<CheckedRun.Asked> late = new ArrayList<>();
    for (int key = 0; key < 1_000; key++) {
      late.add(run.ask(key, within(5), 10, GROUP));
    }
    passEpochs(run, 150);

    assertThat(late.stream().filter(each -> each.through(0) < FOREVER).count()).isZero();

    run.cluster.journal(2).heal();
    passEpochs(run, 50);

    assertThat(late).allMatch(each -> each.through() == FOREVER);
  }

  /**
   * The hub has no room for the keys of a pass, so each obligation that it gives back needs
   * another.
   */
  @Test
  void aSearchEndsThoughTheMembersAreSlowInTurn() {
    var run = start(Tuning.WHOLE_KEYS, Choice.ALWAYS);
    passEpochs(run, 600, KEY);
    askAbout(run, KEY, within(5), 600);
    passEpochs(run, 50, KEY);

    run.cluster.journal(1).isCutOff = true;
    var late = askAbout(run, KEY, within(500), 0);
    for (int epoch = 0; epoch < 600; epoch++) {
      run.cluster.journal(1).isCutOff = epoch % 60 < 55;
      run.cluster.journal(2).isCutOff = (epoch + 30) % 60 < 55;
      passEpochs(run, 1, KEY);
    }

    assertThat(late.through()).isEqualTo(FOREVER);
  }

  /** The hubs have little room, and no work to spare for copies. */
  private static CheckedRun start(int bits, Choice rendezvous) {
    var budget = new Budget(1_000_000, 100, 800, 1);
    return new CheckedRun("late", bits, rendezvous, 2, budget);
  }

  /** Asks the hub that the key belongs to. */
  private static CheckedRun.Asked askAbout(CheckedRun run, int key, Template template, int anchor) {
    int hub = Feed.Terms.partitionOf(SamplePlans.keyLow(key), 2);
    return run.ask(run.new Asked(RoutedCluster.ASKER, hub, key, template, anchor, 0, GROUP));
  }

  private static Template within(int epochs) {
    return new Template(1, List.of(new Selector(CAPTURES, 0, epochs, 0, 0, true)), 0, true);
  }

  private static void passEpochs(CheckedRun run, int epochs) {
    passEpochs(run, epochs, 0);
  }

  /** Each node has one event with the key in each of them. */
  private static void passEpochs(CheckedRun run, int epochs, int key) {
    for (int left = epochs; left > 0; left--) {
      for (int node = 0; node < SETTLERS; node++) {
        run.cluster.journal(node).epochs.add(List.of(SamplePlans.event(CAPTURES, key, 1)));
      }
      run.pass(1);
    }
  }
}
