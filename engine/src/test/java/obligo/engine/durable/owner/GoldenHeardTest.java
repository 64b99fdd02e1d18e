package obligo.engine.durable.owner;

import static org.assertj.core.api.Assertions.assertThat;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import org.junit.jupiter.api.Test;

class GoldenHeardTest {
  private static final int[] NODES = {0};
  private static final InstanceId EARLY = InstanceId.firstOf(3);
  private static final InstanceId LATE = InstanceId.firstOf(90);

  @Test
  void onlyLaterRowsHaveTheGapsThatTheirSearchFoundBehindTheCursor() {
    var heard = new Heard(NODES, EARLY);
    assertThat(heard.add(new Gap(0, 5, 9))).isTrue();
    assertThat(heard.add(new Gap(0, 0, 40), LATE, Frontier.of(100))).isTrue();
    assertThat(heard.add(new Gap(0, 99, 102), LATE, Frontier.of(100))).isTrue();
    assertThat(heard.add(new Gap(0, 1, 40), LATE.next(), Frontier.of(105))).isFalse();
    var out = new ByteWriter();
    heard.write(out);
    Golden.of(Format.STATE_STORE.id()).pin("gaps-of-later-rows", out.toByteArray());

    Heard read = Heard.read(new ByteReader(out.toByteArray()), NODES);

    assertThat(read.gapsIn(EARLY, 0, 200)).containsExactly(new Gap(0, 5, 9), new Gap(0, 101, 102));
    assertThat(read.gapsIn(LATE, 0, 200)).containsExactly(new Gap(0, 0, 40), new Gap(0, 99, 102));
  }
}
