package obligo.engine.durable.owner;

import static org.assertj.core.api.Assertions.assertThat;

import obligo.engine.durable.rows.InstanceKeys;
import obligo.engine.durable.rows.Progress;
import obligo.formats.ByteReader;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.protocol.InstanceId;
import obligo.state.Keys;
import obligo.state.MemoryStateStore;
import obligo.state.Table;
import obligo.state.Tables;
import org.junit.jupiter.api.Test;

/** The rows of an epoch that is stored in part. */
class GoldenCopierTest {
  private static final Golden GOLDEN = Golden.of(Format.STATE_STORE.id());

  @Test
  void aPositionWithinAnEpochIsWrittenAndReadAsItWas() {
    var tables = new Tables(new MemoryStateStore().open(Runnable::run));
    var position = new InstanceId(900, 70_000, 0);
    Copier.save(tables, position);

    var rows = tables.scan(Table.PROGRESS, Keys.first(), Keys.end(), 10);
    assertThat(rows).hasSize(1);
    GOLDEN.pin("copied-in-part", rows.getFirst().value());
    assertThat(Copier.saved(tables)).isEqualTo(position);

    Progress.COPIED.put(tables, 0, asVersion9 -> asVersion9.writeVarint(900));
    assertThat(Copier.saved(tables)).isEqualTo(InstanceId.firstOf(900));
  }

  @Test
  void theKeyOfAStepWithinAnEpochIsStillThatOfAStep() {
    var first = new InstanceId(900, 69_999, 1 << 30);
    GOLDEN.pin("step-within-an-epoch", InstanceKeys.of(first));

    assertThat(InstanceKeys.read(new ByteReader(InstanceKeys.of(first)))).isEqualTo(first);
    assertThat(StepOrder.isStep(first)).isTrue();
    assertThat(StepOrder.isStep(new InstanceId(900, 69_999, first.rule() - 1))).isFalse();
  }
}
