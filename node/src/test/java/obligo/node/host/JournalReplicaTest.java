package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import obligo.model.EpochOffset;
import obligo.model.Position;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JournalReplicaTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 17_990_000_000L})
  void aLedgersLeadOverItsMonitorDoesNotDependOnTheFirstEpoch(long first) {
    var offset = new EpochOffset(first, false);

    assertThat(JournalReplica.isFarAhead(new Position(first + 700, 0), offset, 100)).isFalse();
    assertThat(JournalReplica.isFarAhead(new Position(first + 701, 0), offset, 100)).isTrue();
  }
}
