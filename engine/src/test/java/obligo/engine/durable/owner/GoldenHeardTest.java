package obligo.engine.durable.owner;

import static org.assertj.core.api.Assertions.assertThat;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import obligo.state.MemoryStateStore;
import obligo.state.Tables;
import org.junit.jupiter.api.Test;

class GoldenHeardTest {
  private static final int[] NODES = {0};
  private static final InstanceId EARLY = InstanceId.firstOf(3);
  private static final InstanceId LATE = InstanceId.firstOf(90);

  private final Tables tables = new Tables(new MemoryStateStore().open(Runnable::run));

  @Test
  void onlyLaterRowsHaveTheGapsThatTheirSearchFoundBehindTheCursor() {
    var heard = new Heard(tables, 0, NODES, EARLY);
    assertThat(heard.add(new Gap(0, 5, 9))).isTrue();
    assertThat(heard.add(new Gap(0, 0, 40), LATE, Frontier.of(100))).isTrue();
    assertThat(heard.add(new Gap(0, 99, 102), LATE, Frontier.of(100))).isTrue();
    assertThat(heard.add(new Gap(0, 1, 40), LATE.next(), Frontier.of(105))).isFalse();

    Golden.of(Format.STATE_STORE.id()).pin("gaps-of-later-rows", rowOf(heard));
    assertThatASuccessorHasTheGaps(heard);
  }

  @Test
  void thoseThatVersion9HadInTheRowOutliveItsNextWriting() {
    byte[] row = Golden.of("state-store.9").sample("gaps-of-later-rows", () -> new byte[0]);

    assertThatASuccessorHasTheGaps(Heard.read(tables, 0, NODES, new ByteReader(row)));
  }

  @Test
  void aGapThatWasForgottenIsNewToTheRowsThatAreToldOfItAgain() {
    var heard = new Heard(tables, 0, NODES, EARLY);
    var _ = heard.add(new Gap(0, 5, 9));
    var _ = heard.add(new Gap(0, 20, 30));

    assertThat(heard.forgetGapsBefore(30, 10)).isOne();
    assertThat(heard.add(new Gap(0, 5, 9), LATE, Frontier.of(100))).isTrue();
    assertThat(heard.add(new Gap(0, 20, 25), LATE, Frontier.of(100))).isFalse();
    assertThat(heard.gaps().sharedBy(LATE))
        .anyMatch(gaps -> gaps.hasAnyIn(5, 5))
        .anyMatch(gaps -> gaps.hasAnyIn(20, 20));
    Heard read = Heard.read(tables, 0, NODES, new ByteReader(rowOf(heard)));
    assertThat(read.gapsOf(0, EARLY, 0, 200)).containsExactly(new Gap(0, 20, 30));
    assertThat(read.gapsOf(0, LATE, 0, 200)).containsExactly(new Gap(0, 5, 9), new Gap(0, 20, 30));
  }

  private void assertThatASuccessorHasTheGaps(Heard heard) {
    Heard read = Heard.read(tables, 0, NODES, new ByteReader(rowOf(heard)));
    assertThat(read.gapsOf(0, EARLY, 0, 200))
        .containsExactly(new Gap(0, 5, 9), new Gap(0, 101, 102));
    assertThat(read.gapsOf(0, LATE, 0, 200))
        .containsExactly(new Gap(0, 0, 40), new Gap(0, 99, 102));
  }

  private static byte[] rowOf(Heard heard) {
    var out = new ByteWriter();
    heard.write(out);
    return out.toByteArray();
  }
}
