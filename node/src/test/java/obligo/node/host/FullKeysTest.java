package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import obligo.engine.heap.KeyRoom;
import obligo.model.Batch;
import obligo.model.Event;
import org.junit.jupiter.api.Test;

class FullKeysTest {
  @Test
  void theBatchThatFilledTheRoomMayBeSentAgain() {
    var full = new KeyRoom(1, Set.of(0));
    Batch batch = Batch.sealed(0, List.of(new Event(0, new long[] {1}, new String[0])));

    assertThat(NodeMonitors.whyNoRoomIn(full, List.of(batch), batch.start())).isPresent();
    assertThat(NodeMonitors.whyNoRoomIn(full, List.of(batch), batch.next())).isEmpty();
  }
}
