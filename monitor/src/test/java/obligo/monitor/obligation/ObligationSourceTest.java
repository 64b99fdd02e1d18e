package obligo.monitor.obligation;

import static obligo.monitor.plan.SamplePlans.captures;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.monitor.plan.NodeSet;
import org.junit.jupiter.api.Test;

class ObligationSourceTest {
  private final List<String> defects = new ArrayList<>();
  private final List<String> believed = new ArrayList<>();

  private final ObligationSource source =
      new ObligationSource(defects::add) {
        @Override
        public void ask(OutgoingObligation obligation) {
          obligation.sentTo(this, 1);
        }

        @Override
        protected void cancel(OutgoingObligation obligation) {}
      };

  private final OutgoingObligation asked =
      new OutgoingObligation(captures(0, 30, 0, true), 0, 0, 0, NodeSet.of(0, 1)) {
        @Override
        protected void onMatches(Matches matches) {
          IntStream.range(0, matches.size())
              .forEach(i -> believed.add(matches.epoch(i) + " at " + matches.node(i)));
        }

        @Override
        protected void onStatus(Status status) {}

        @Override
        public void onLost() {}
      };

  @Test
  void aMatchUnderItsNodesWatermarkIsReportedAndNotBelieved() {
    source.ask(asked);
    source.setWatermarks(new Watermarks(10, 1, new int[] {1}, new long[] {4}, new long[] {1}));
    var matches = new Matches(asked.template());
    matches.add(10, 0, 0, 1, Obligation.NO_BINDINGS, 0);
    matches.add(11, 0, 0, 1, Obligation.NO_BINDINGS, 0);
    matches.add(10, 1, 0, 1, Obligation.NO_BINDINGS, 0);

    source.answer(asked, matches, Status.UNCHANGED);

    assertThat(believed).containsExactly("11 at 0", "10 at 1");
    assertThat(defects).singleElement().asString().contains("epoch 10");
  }

  @Test
  void anObligationThatWasTooLargeProvesNotEvenWhatAnEarlierSourceSaid() {
    source.ask(asked);
    source.setWatermarks(Watermarks.of(10, 1));
    asked.detach();
    source.ask(asked);
    assertThat(asked.through()).isEqualTo(10);

    source.answer(asked, null, Status.TOO_LARGE);

    assertThat(asked.through()).isNegative();
  }
}
