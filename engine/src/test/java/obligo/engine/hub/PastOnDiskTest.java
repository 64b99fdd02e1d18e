package obligo.engine.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.engine.settler.Settler;
import obligo.engine.settler.SettlerLimits;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.planner.Lookup;
import obligo.planner.Plan;
import obligo.planner.Values;
import obligo.state.MemoryScratch;
import obligo.state.Scratch;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A settler's past is many times its heap. Each epoch holds ids of its own, and releases those of
 * the epoch before. All answers are checked.
 */
class PastOnDiskTest {
  private static final int HOLD = 0;
  private static final int RELEASE = 1;
  private static final int IDS = 20;
  private static final int EPOCHS = 2_000;
  private static final long SHARE = 300_000;
  private static final String OF_KEYS = "once[0,250] release(id == h.id)";
  private static final String OF_FIELDS =
      "once[0,250] release(id == h.id, note != \"né\", note != \"?\")";
  private static final String OF_A_STATE = "once[0,250] held(id == h.id)";

  private final TraceJournal journal =
      new TraceJournal(
          LongStream.range(0, 3 * EPOCHS)
              .mapToObj(
                  epoch ->
                      Batch.sealed(
                          epoch,
                          Stream.concat(events(HOLD, epoch), events(RELEASE, epoch - 1)).toList()))
              .toList());

  private final MemoryScratch disk = new MemoryScratch(Long.MAX_VALUE);
  private final SettlerLimits limits =
      new SettlerLimits(SHARE, 1 << 24, SHARE, 1 << 16, SettlerLimits.USUAL.tests());
  private final List<Long> epochsOfSaving = new ArrayList<>();
  private int savedInAStep;
  private Settler settler =
      new Settler(0, journal, TestCluster.SECRET, 0, null, () -> limits, new SlowDisk());

  /** It takes the words of a save that has begun as late as it may. */
  private final class SlowDisk implements Scratch {
    @Override
    public @Nullable Words save(Consumer<LongConsumer> content) {
      savedInAStep++;
      return disk.save(content);
    }

    @Override
    public Saving beginSaving(Consumer<LongConsumer> content) {
      long began = journal.next();
      return () -> {
        epochsOfSaving.add(journal.next() - began);
        return disk.save(content);
      };
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {OF_KEYS, OF_FIELDS, OF_A_STATE})
  void aLookBackThatOutgrowsTheHeapReadsEachEpochOnce(String formula) {
    Lookup lookup = learn(formula);

    for (long epoch = 250; epoch < 700; epoch++) {
      runUntil(epoch + 1);
      ask(lookup, 2, epoch - 250, epoch);
      assertThat(settler.indexBytes()).isLessThanOrEqualTo(SHARE);
    }

    assertThat(journal.reads()).isEqualTo(700);
  }

  /** Each batch asks about all the epochs since its own, while new ones keep coming. */
  @ParameterizedTest
  @ValueSource(strings = {OF_KEYS, OF_FIELDS, OF_A_STATE})
  void aBacklogThatOutgrowsTheHeapIsScannedOnce(String formula) {
    Lookup lookup = learn(formula);
    runUntil(EPOCHS);

    for (long epoch = 0; epoch < EPOCHS; epoch += 100) {
      ask(lookup, 2, epoch, journal.next() - 1);
      runUntil(journal.next() + 10);
    }

    assertThat(journal.reads()).isLessThanOrEqualTo(2 * journal.next());
  }

  /** There are over a hundred segments. */
  @ParameterizedTest
  @ValueSource(strings = {OF_KEYS, OF_A_STATE})
  void aLongWindowDoesNotCostASearchOfEachSegment(String formula) {
    Lookup lookup = learn(formula);
    runUntil(EPOCHS);
    ask(lookup, IDS * 3, 0, EPOCHS - 1);
    long work = settler.workDone();

    ask(lookup, IDS * 3, 0, EPOCHS - 1);

    assertThat(settler.workDone() - work).isLessThan(IDS * 3 * 55);
  }

  /** As an instance does that moves to the store. To file every key twice would cost far more. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void oneKeyInALongWindowIsWorthNoFilters(int shortOnes) {
    Plan plan = plan(OF_KEYS, "");
    settler.addPlan(plan);
    runUntil(EPOCHS);
    Lookup lookup = plan.rule(1).lookups().getFirst();
    var batch = new CheckedBatch(new int[] {0}, List.of(journal), false);
    for (long id = 1; id <= shortOnes + 1; id++) {
      batch.add(lookup.query(), lookup.need(), -id, Values.NONE, 0, id == 1 ? EPOCHS - 1 : 5);
    }

    ask(batch);

    assertThat(disk.bytes()).isPositive();
    assertThat(savedInAStep).isZero();
  }

  @Test
  void aSegmentIsWrittenForSomeEpochsBeforeItLeavesTheHeap() {
    Lookup lookup = learn(OF_FIELDS);
    runUntil(700);

    ask(lookup, IDS, 450, 699);

    assertThat(journal.reads()).isEqualTo(700);
    assertThat(epochsOfSaving).hasSizeGreaterThan(20);
    assertThat(epochsOfSaving).allMatch(epochs -> epochs > 0);
  }

  @Test
  void theDiskIsGivenBackOnceNobodyCanAsk() {
    Lookup lookup = learn(OF_A_STATE);
    runUntil(EPOCHS);
    ask(lookup, 1, 0, EPOCHS - 1);
    long most = disk.bytes();

    runUntil(EPOCHS + 100);
    long reads = journal.reads();
    var _ = settler.checkpoint(EPOCHS);
    assertThat(journal.reads()).isEqualTo(reads);
    journal.releaseBefore(EPOCHS);
    runUntil(EPOCHS + 120);

    assertThat(disk.bytes()).isLessThan(most / 10);
  }

  /**
   * The first checkpoint has epochs that the journal drops, since it keeps a small state longer.
   */
  @Test
  void aSuccessorThatWouldKeepMoreThanTheJournalHasLosesNoState() {
    Plan plan = plan(OF_A_STATE, "state held(id) from hold to release");
    settler.addPlan(plan);
    runUntil(20);
    byte[] small = settler.checkpoint(10, 0);
    journal.releaseBefore(10);
    succeed(plan, small);
    runUntil(EPOCHS);

    succeed(plan, settler.checkpoint(5, journal.first()));

    ask(plan.rule(1).lookups().getFirst(), IDS, 10, 40);
  }

  private void succeed(Plan plan, byte[] checkpoint) {
    settler = new Settler(0, journal, TestCluster.SECRET, 0, checkpoint, () -> limits, disk);
    settler.addPlan(plan);
  }

  /** The heap has no room for the 300 epochs that a late owner could ask about. */
  @Test
  void shortWindowsLeaveTheDiskAlone() {
    Plan plan = plan("once[0,5] release(id == h.id)", "");
    settler.addPlan(plan);

    runUntil(500);

    assertThat(settler.indexBytes()).isGreaterThan(SHARE / 2);
    assertThat(disk.bytes()).isZero();
  }

  private static Stream<Event> events(int type, long epoch) {
    return LongStream.range(IDS * epoch, IDS * (epoch + 1)).mapToObj(id -> event(type, id));
  }

  private static Event event(int type, long id) {
    // UTF-8 has only a question mark for half a surrogate pair.
    String note = id % 7 == 4 ? "\uD800" : "né".repeat((int) Math.abs(id % 7));
    return new Event(type, new long[] {id}, new String[] {note});
  }

  private Lookup learn(String formula) {
    Plan plan = plan(formula, "state held(id) from hold to release");
    settler.addPlan(plan);
    return plan.rule(1).lookups().getFirst();
  }

  private static Plan plan(String formula, String states) {
    return Plan.of(
        Rules.compile(
            """
            event hold(id: int, note: text) event release(id: int, note: text) %s
            rule others on h: hold at n expect once[0,5] hold(id == h.id) at all
            rule r on h: hold at n expect %s at all
            """
                .formatted(states, formula),
            new Topology(List.of("n"), Map.of())));
  }

  private void runUntil(long epoch) {
    while (settler.step(1_000) || journal.next() < epoch) {
      if (journal.next() < epoch) {
        journal.saveNext();
      }
    }
  }

  /** Asks about so many ids, which were held all over a window. */
  private void ask(Lookup lookup, int ids, long from, long to) {
    var batch = new CheckedBatch(new int[] {0}, List.of(journal), false);
    for (int i = 0; i < ids; i++) {
      long id = IDS * from + IDS * (to - from) * i / ids + 1;
      batch.add(
          lookup.query(), lookup.need(), id, lookup.arguments(event(HOLD, id), 0, to, 0), from, to);
    }
    ask(batch);
  }

  private void ask(CheckedBatch batch) {
    settler.accept(batch.obligations, -1, new TestCluster.TestReply(batch::answered));
    runUntil(journal.next());
    assertThat(batch.hasEnded()).isTrue();
  }
}
