package obligo.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import obligo.engine.heap.HeapShare;
import obligo.engine.heap.ProcessHeap;
import org.junit.jupiter.api.Test;

class HeapShareTest {
  private static final long HEAP = Budget.DEFAULT.heapBytes();

  @Test
  void allSharesTogetherLeaveATenthOfTheHeapOfWhichJournalsTakeHalf() {
    for (HeapShare.Holder other : List.of(HeapShare.Holder.NODE, HeapShare.Holder.LOG)) {
      Stream<HeapShare> shares =
          Stream.of(HeapShare.values())
              .filter(it -> it.holder != other && it != HeapShare.JOURNAL_BUFFERS);
      assertThat(shares.mapToLong(share -> share.of(HEAP)).sum()).isLessThan(HEAP / 10 * 9);
    }
    assertThat(HeapShare.JOURNAL_BUFFERS.of(HEAP)).isLessThanOrEqualTo(HEAP / 20);
  }

  @Test
  void ingestStopsWhileSavedBatchesStillFindRoom() {
    assertThat(Budget.DEFAULT.ingestLimitBytes(0)).isLessThan(HeapShare.INSTANCES.of(HEAP));
  }

  @Test
  void whatStatesBorrowIsTakenFromInstances() {
    long states = Budget.DEFAULT.stateBytes(0);
    assertThat(states).isGreaterThan(HeapShare.STATES.of(HEAP));
    assertThat(states + Budget.DEFAULT.instanceBytes(states))
        .isEqualTo(HeapShare.STATES.of(HEAP) + HeapShare.INSTANCES.of(HEAP));
  }

  @Test
  void aMonitorHasTheRoomThatTheOthersInItsProcessLeave() {
    var heap = new ProcessHeap(HEAP, 3);
    long share = HeapShare.INSTANCES.of(HEAP);
    Budget first = Budget.DEFAULT.drawingOn(heap.open());
    assertThat(first.instanceBytes(0)).isEqualTo(share);
    first.charge(HeapShare.INSTANCES, share);

    try (ProcessHeap.Account account = heap.open()) {
      Budget successor = Budget.DEFAULT.drawingOn(account);
      assertThat(successor.instanceBytes(0)).isEqualTo(share / 6);
      assertThat(first.instanceBytes(0)).isEqualTo(share);
      successor.charge(HeapShare.INSTANCES, share / 6);
      assertThat(first.instanceBytes(0) + successor.instanceBytes(0)).isEqualTo(share);

      // Instances give way only to what does not fit in its own shares.
      successor.charge(HeapShare.STATES, HEAP / 10);
      assertThat(first.instanceBytes(0)).isEqualTo(share - share / 6);
      first.charge(HeapShare.OBLIGATIONS, HeapShare.OBLIGATIONS.of(HEAP));
      assertThat(first.instanceBytes(HeapShare.STATES.of(HEAP)))
          .isEqualTo(share - share / 6 - HEAP / 10);
    }
    assertThat(first.instanceBytes(0)).isEqualTo(share);
  }

  @Test
  void threeNodesThatWereFullFitInTheSharesOfOneProcess() {
    Budget alone = Budget.DEFAULT.drawingOn(new ProcessHeap(HEAP, 3).open());
    long states = alone.stateBytes(0);
    long subformulas = alone.subformulaBytes();
    alone.charge(HeapShare.STATES, states);
    long obligations = alone.obligationBytes(/* besideKeys= */ true);

    var heap = new ProcessHeap(HEAP, 3);
    List<Budget> budgets =
        Stream.generate(() -> Budget.DEFAULT.drawingOn(heap.open())).limit(3).toList();
    for (Budget each : budgets) {
      each.charge(HeapShare.STATES, states);
      each.charge(HeapShare.OBLIGATIONS, obligations + subformulas);
    }
    long held = 3 * (states + obligations + subformulas);
    for (Budget each : budgets) {
      long instances = each.instanceBytes(states);
      long histories = each.historyBytes();
      each.charge(HeapShare.INSTANCES, instances);
      each.charge(HeapShare.HISTORIES, histories);
      held += instances + histories;
    }

    long shares =
        Stream.of(HeapShare.INSTANCES, HeapShare.STATES, HeapShare.OBLIGATIONS, HeapShare.HISTORIES)
            .mapToLong(share -> share.of(HEAP))
            .sum();
    // The two that came last have their reserves besides.
    assertThat(held).isLessThan(shares + HEAP / 50);
  }

  @Test
  void keysAndObligationsKeepToTheirPartIfTheObligationsComeFirst() {
    Budget alone = Budget.DEFAULT.drawingOn(new ProcessHeap(HEAP, 3).open());
    long obligations = alone.obligationBytes(/* besideKeys= */ true);
    alone.charge(HeapShare.OBLIGATIONS, obligations);

    assertThat(3 * (obligations + alone.stateBytes(0))).isLessThanOrEqualTo(HEAP / 100 * 48);
  }

  @Test
  void statesAndObligationsDoNotBorrowTheSameUnusedRoom() {
    long unused = HEAP / 100;
    long open = HEAP / 4 - unused;
    Budget statesFirst = Budget.DEFAULT.alone();
    statesFirst.charge(HeapShare.INSTANCES, open);
    statesFirst.charge(HeapShare.STATES, statesFirst.stateBytes(open));
    Budget obligationsFirst = Budget.DEFAULT.alone();
    obligationsFirst.charge(HeapShare.INSTANCES, open);
    obligationsFirst.charge(HeapShare.OBLIGATIONS, HeapShare.OBLIGATIONS.of(HEAP) + unused);

    assertThat(statesFirst.obligationBytes(/* besideKeys= */ true))
        .isEqualTo(HeapShare.OBLIGATIONS.of(HEAP));
    assertThat(obligationsFirst.stateBytes(open)).isEqualTo(HeapShare.STATES.of(HEAP));
  }

  @Test
  void theStatesOfAllSeatsFitInOneProcess() {
    Budget budget = Budget.DEFAULT.drawingOn(new ProcessHeap(HEAP, 3).open());
    assertThat(3 * budget.stateBytes(0))
        .isLessThan(HeapShare.STATES.of(HEAP) + HeapShare.INSTANCES.of(HEAP));
  }

  @Test
  void aSettlerBorrowsForAMillionObligationsFromOpenInstances() {
    var budget = Budget.DEFAULT.drawingOn(new ProcessHeap(3L << 30, 3).open());
    long million = 300_000_000;
    long forInstances = budget.instanceBytes(0);

    assertThat(budget.obligationBytes(/* besideKeys= */ false) / 4 * 3).isGreaterThan(million);

    budget.charge(HeapShare.OBLIGATIONS, million);
    assertThat(forInstances - budget.instanceBytes(0))
        .isEqualTo(million - HeapShare.OBLIGATIONS.of(3L << 30));
  }
}
