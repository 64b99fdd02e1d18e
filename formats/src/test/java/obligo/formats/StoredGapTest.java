package obligo.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Schema;
import org.junit.jupiter.api.Test;

class StoredGapTest {
  private static final Schema SCHEMA = new Schema(List.of());
  private static final BatchBytes STORED = BatchBytes.stored(SCHEMA);

  @Test
  void aJournalReadsAGapThatIsLongerThanALedgerMaySend() {
    byte[] bytes = STORED.encode(gap(0, 110_000));

    assertThat(STORED.decode(bytes)).isEqualTo(gap(0, 110_000));
    assertThatThrownBy(() -> new BatchBytes(SCHEMA, 1).decode(bytes)).isInstanceOf(BadInput.class);
  }

  @Test
  void aBatchThatCouldNotBeReadIsNotStored() {
    var unended = new Batch(0, 0, List.of(), Batch.End.MORE, 5, false, false);

    assertThatThrownBy(() -> STORED.encode(unended)).isInstanceOf(BadInput.class);
  }

  private static Batch gap(long from, long through) {
    return new Batch(from, 0, List.of(), Batch.End.GAP, through, false, false);
  }
}
