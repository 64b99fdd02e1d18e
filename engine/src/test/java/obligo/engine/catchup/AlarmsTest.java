package obligo.engine.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import obligo.protocol.Coverage;
import org.junit.jupiter.api.Test;

class AlarmsTest {
  @Test
  void anEpochThatOnlyALateNodeLacksRingsWhenThatNodeReachesIt() {
    var alarms = new Alarms();
    LongStream.of(5, 8, 11, 20).forEach(epoch -> alarms.set(epoch, epoch));
    List<Long> rung = new ArrayList<>();
    alarms.ring(withLateNode(10, 3), withLateNode(12, 3), rung::add);
    assertThat(rung).containsExactly(11L);
    alarms.ring(withLateNode(12, 3), withLateNode(12, 5), rung::add);
    assertThat(rung).containsExactly(11L, 5L);
    alarms.ring(withLateNode(12, 5), Coverage.of(12), rung::add);
    assertThat(rung).containsExactly(11L, 5L, 8L);
  }

  private static Coverage withLateNode(long through, long late) {
    return new Coverage(through, List.of(new Coverage.Late(1, late)));
  }
}
