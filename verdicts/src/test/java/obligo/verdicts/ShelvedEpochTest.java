package obligo.verdicts;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import obligo.language.Rulebook;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.shelf.ShelfKey;
import obligo.verdicts.shelf.ShelfSizes;
import org.junit.jupiter.api.Test;

/** One epoch with more instances than its owner shelves with one record. */
class ShelvedEpochTest {
  private static final int EVENTS = 100_000;
  private static final int RULES = 3;

  private final Log log =
      new Log(
          Rulebook.of(
              Samples.compile(
                  """
                  rule one on p: ping at a expect eventually ping at b
                  rule two on p: ping at a expect eventually ping at c
                  rule three on p: ping at a expect always not ping at b
                  """)),
          ShelfSizes.USUAL);

  @Test
  void aSuccessorShelvesTheRestThoughTheShelfWasEmptyMeanwhile() {
    VerdictProducer first = log.lease(0, 1, 1);
    first
        .pending()
        .declare(0, Collections.nCopies(EVENTS, new Event(1, new long[0], Event.NO_TEXTS)));
    shelveAndDecide(first);
    assertThat(log.verdicts).hasSizeBetween(1, EVENTS * RULES - 1);
    assertThat(first.shelved().firstEpoch()).isEqualTo(Epochs.FOREVER);
    log.restartFromSnapshot();

    VerdictProducer second = log.lease(0, 2, 2);
    assertThat(second.openInstances()).isEqualTo(EVENTS * RULES - log.verdicts.size());
    second.pending().declare(1, List.of());
    shelveAndDecide(second);

    assertThat(log.verdicts).hasSize(EVENTS * RULES);
    assertThat(second.openInstances()).isZero();
    assertThat(log.shelfManifest().files()).isEmpty();
  }

  /** The first slice leaves nothing in the pending set, which then forgets its entries. */
  @Test
  void theSlicesOfAnEpochAreShelvedOneByOneUnderEntriesOfTheirOwn() {
    List<Event> events = Collections.nCopies(30, new Event(1, new long[0], Event.NO_TEXTS));
    for (int slice = 0; slice < 3; slice++) {
      VerdictProducer producer = log.lease(0, 1 + slice, 1 + slice);
      EpochInstances open = requireNonNull(producer.pending().declare(0, events, 10 * RULES));
      assertThat(open.size()).isEqualTo(10 * slice + 10);
      producer.shelved().shelveBefore(0, open.size(), _ -> _ -> true);
      log.serve(0, producer);
      assertThat(producer.pending().openInstances()).isZero();
      log.restartFromSnapshot();
    }

    VerdictProducer last = log.lease(0, 4, 4);
    assertThat(last.openInstances()).isEqualTo(30 * RULES);
    shelveAndDecide(last);
    assertThat(log.verdicts).hasSize(30 * RULES);
    assertThat(log.rejected).isEmpty();
  }

  /** It gives verdicts to all, whether they are shelved, pending or decided. */
  private void shelveAndDecide(VerdictProducer producer) {
    producer.shelved().shelveBefore(1, _ -> _ -> true);
    log.serve(0, producer);
    producer.shelved().shelveBefore(0, _ -> _ -> true);
    for (int instance = 0; instance < EVENTS * RULES; instance++) {
      var key = new ShelfKey(0, instance / RULES, instance % RULES);
      producer.shelved().decide(key, Verdict.MET, null);
    }
    log.serve(0, producer);
  }
}
