package obligo.monitor.settler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Rules;
import obligo.language.State;
import obligo.model.Batch;
import obligo.model.Topology;
import obligo.monitor.logic.MatchSeries;
import obligo.monitor.plan.Digests;
import org.junit.jupiter.api.Test;

class StatesAfterAPastTest {
  private static final List<State> DECLARED =
      Rules.compile(
              "event up() event down() state live() from up to down",
              new Topology(List.of("a"), Map.of()))
          .states();

  @Test
  void aKeyIsUnknownUntilTheFirstRestatementEvenAfterACheckpoint() {
    var states = new States(DECLARED, new Digests(0), /* hasPast= */ true);
    states.follow(new Batch(0, 0, List.of(), Batch.End.SEAL, 4, false, false));
    states = reloaded(states.at(2));
    states.follow(new Batch(5, 0, List.of(), Batch.End.SEAL, 5, true, false));

    MatchSeries values = reloaded(states).changesOf(DECLARED.getFirst(), List.of(), 2, 9);

    assertThat(values.amount(0)).isEqualTo(MatchSeries.UNKNOWN);
    assertThat(values.epoch(1)).isEqualTo(5);
    assertThat(values.amount(1)).isEqualTo(MatchSeries.OFF);
  }

  private static States reloaded(States states) {
    var out = new ByteWriter();
    states.save(out);
    return States.load(DECLARED, new ByteReader(out.toByteArray()), _ -> _ -> true);
  }
}
