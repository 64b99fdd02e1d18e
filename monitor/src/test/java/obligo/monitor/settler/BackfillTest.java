package obligo.monitor.settler;

import static java.util.Objects.requireNonNull;
import static obligo.monitor.plan.SamplePlans.PLANS;
import static obligo.monitor.plan.SamplePlans.capture;
import static obligo.monitor.plan.SamplePlans.captures;
import static obligo.monitor.plan.SamplePlans.keyHigh;
import static obligo.monitor.plan.SamplePlans.keyLow;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import obligo.engine.Tuning;
import obligo.model.Batch;
import obligo.monitor.Budget;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.Matches;
import obligo.monitor.plan.NodeSet;
import org.junit.jupiter.api.Test;

/** A settler whose askers are far behind it. Each epoch has one capture, whose id is the epoch. */
class BackfillTest {
  private static final int EPOCHS = 2_000;

  private final CountingJournal journal =
      new CountingJournal(epoch -> Batch.sealed(epoch, List.of(capture(epoch, 1))));
  private final Settler settler =
      new Settler(0, journal, PLANS, Tuning.DEFAULT, Budget.DEFAULT, _ -> {});

  @Test
  void ownersThatCatchUpMakeItReadEachEpochOnceThoughTheirWindowsOverlap() {
    IntStream.range(0, EPOCHS).forEach(epoch -> settler.take(journal.read(epoch)));
    ask(EPOCHS - 100);
    journal.reads = 0;

    for (int step = 0; step < 300; step++) {
      ask(100 + step);
      ask(1_000 + step);
    }

    assertThat(journal.reads).isLessThanOrEqualTo(2 * (300 + 60));
  }

  @Test
  void anOwnerThatFallsSlowlyBehindNeverMakesItReadAnEpochTwice() {
    for (int epoch = 0; epoch < 800; epoch++) {
      settler.take(journal.read(epoch));
      if (epoch >= 40) {
        journal.reads = 0;
        ask(epoch / 2);
        assertThat(epoch == 40 ? 0 : journal.reads).as("reads in epoch %d", epoch).isZero();
      }
    }
  }

  private void ask(long anchor) {
    var asked =
        new IncomingObligation(
            _ -> {}, 0, 1, captures(-30, 30, 0, false), anchor, 0, 0, NodeSet.of(0));
    asked.setKey(keyHigh(anchor + 7), keyLow(anchor + 7));
    settler.admit(List.of(asked), 1);
    while (settler.readPast(1_000)) {}

    Matches matches = requireNonNull(asked.takeMatches());
    assertThat(matches.size()).isOne();
    assertThat(matches.epoch(0)).isEqualTo(anchor + 7);
  }
}
