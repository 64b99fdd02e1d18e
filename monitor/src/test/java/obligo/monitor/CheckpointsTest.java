package obligo.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import obligo.engine.Tuning;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.monitor.time.FlushPolicy;
import obligo.verdicts.VerdictProducer;
import org.junit.jupiter.api.Test;

class CheckpointsTest {
  @Test
  void aQuietNodeTakesOneEvery300Epochs() {
    assertThat(epochsOfCheckpoints(500, 100)).containsExactly(300L);
  }

  @Test
  void aBusyNodeLeavesItsSuccessorLittleToWorkThrough() {
    assertThat(epochsOfCheckpoints(2_500, 100)).containsExactly(100L, 200L, 300L, 400L);
  }

  @Test
  void aHeavyOneIsNotTakenEarlyAgain() {
    assertThat(epochsOfCheckpoints(2_500, 1_000_000)).containsExactly(100L, 400L);
  }

  private static List<Long> epochsOfCheckpoints(int eventsAnEpoch, int bytes) {
    var rules = Rules.compile("event tick()", new Topology(List.of("a"), Map.of()));
    var producer = new VerdictProducer(new Layout(List.of(0), 1), 0, 0, 0, Rulebook.of(rules));
    var policy = new FlushPolicy(100, 100, false);
    var checkpoints = new Checkpoints(Tuning.DEFAULT, policy, producer);
    checkpoints.noteRate(eventsAnEpoch);
    List<Long> epochs = new ArrayList<>();
    for (long epoch = 0; epoch <= 400; epoch++) {
      policy.tick(100 * epoch);
      policy.epochEnded(epoch);
      checkpoints.step(
          () -> true,
          _ -> {
            checkpoints.weigh(bytes, 300.0 * eventsAnEpoch);
            return 0;
          },
          (_, _) -> epochs.add(policy.epoch()),
          _ -> {});
    }
    return epochs;
  }
}
