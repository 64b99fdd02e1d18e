package obligo.engine.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import obligo.engine.gate.IngestGate.Shortage;
import obligo.engine.heap.KeyRoom;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Epochs;
import obligo.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IngestGateTest {
  private static final int TRIGGER = 0;
  private static final int OTHER = 1;
  private static final Pressure AWAITED = overflowing(false, true);

  private int warnings;
  private final IngestGate gate = new IngestGate(EpochOffset.NONE, () -> warnings++);

  @Test
  void eventsThatStartNoInstanceWithoutRoomAreAlwaysTaken() {
    assertThat(offer(overflowing(true, false), 0, OTHER, 0)).isEmpty();
    assertThat(warnings).isZero();
  }

  @Test
  void aLedgerThatIsAwaitedInsistsOnceForEachOverflow() {
    assertThat(offer(AWAITED, 0, TRIGGER, 0)).contains(Shortage.INSTANCES);
    assertThat(offer(AWAITED, 0, TRIGGER, 1_999)).contains(Shortage.INSTANCES);
    assertThat(offer(AWAITED, 0, TRIGGER, 2_000)).isEmpty();
    assertThat(offer(AWAITED, 1, TRIGGER, 2_000)).isEmpty();
    assertThat(warnings).isOne();

    assertThat(offer(Pressure.NONE, 2, TRIGGER, 2_100)).isEmpty();
    assertThat(offer(AWAITED, 3, TRIGGER, 2_200)).as("it was only hidden").isEmpty();
    assertThat(offer(Pressure.NONE, 4, TRIGGER, 7_200)).isEmpty();
    assertThat(offer(AWAITED, 5, TRIGGER, 7_300)).contains(Shortage.INSTANCES);
  }

  @Test
  void aLongOverflowShutsTheGateAgain() {
    assertThat(offer(AWAITED, 0, TRIGGER, 0)).isPresent();
    assertThat(offer(AWAITED, 0, TRIGGER, 2_000)).isEmpty();

    assertThat(offer(overflowing(true, true), 1, TRIGGER, 2_000)).isPresent();
    assertThat(offer(overflowing(true, true), 1, TRIGGER, 60_000)).isPresent();
  }

  @Test
  void noLedgerIsRefusedForInstancesForGood() {
    Pressure unawaited = overflowing(false, false);
    assertThat(offer(unawaited, 0, TRIGGER, 0)).isPresent();
    assertThat(offer(unawaited, 0, TRIGGER, 60_000)).isPresent();

    assertThat(offer(unawaited, 0, TRIGGER, 90_000)).isEmpty();
  }

  @Test
  void keysAreRefusedHoweverLongALedgerInsistsButASavedBatchMayBeSentAgain() {
    var full = new Pressure(new KeyRoom(1, Set.of(TRIGGER)), Overflow.NONE, true, Epochs.FOREVER);
    Batch batch = batchOf(0, TRIGGER);

    assertThat(offer(full, 0, TRIGGER, 0)).contains(Shortage.STATE_KEYS);
    assertThat(offer(full, 0, TRIGGER, 1_000_000)).contains(Shortage.STATE_KEYS);
    assertThat(gate.refusal(full, List.of(batch), batch.next(), 1_000_000)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 17_990_000_000L})
  void aLedgerMayLeadABusyMonitorBy600EpochsWhateverTheFirstEpoch(long first) {
    var own = new IngestGate(new EpochOffset(first, false), () -> {});
    var busy = new Pressure(KeyRoom.PLENTY, Overflow.NONE, true, 100);
    Batch near = batchOf(first + 700, OTHER);
    Batch far = batchOf(first + 701, OTHER);
    Batch empty = Batch.sealed(first + 701, List.of());

    assertThat(own.refusal(busy, List.of(near), near.start(), 0)).isEmpty();
    assertThat(own.refusal(busy, List.of(far), far.start(), 0)).contains(Shortage.OWN_TIME);
    assertThat(own.refusal(busy, List.of(empty), empty.start(), 0)).isEmpty();
  }

  private static Pressure overflowing(boolean isLong, boolean isAwaited) {
    return new Pressure(
        KeyRoom.PLENTY,
        new Overflow(Set.of(TRIGGER), isLong, Shortage.INSTANCES),
        isAwaited,
        Epochs.FOREVER);
  }

  private Optional<Shortage> offer(Pressure pressure, long epoch, int type, long nowMs) {
    Batch batch = batchOf(epoch, type);
    return gate.refusal(pressure, List.of(batch), batch.start(), nowMs);
  }

  private static Batch batchOf(long epoch, int type) {
    return Batch.sealed(epoch, List.of(new Event(type, new long[] {1}, Event.NO_TEXTS)));
  }
}
