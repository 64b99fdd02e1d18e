package obligo.engine.catchup;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import obligo.engine.heap.HeapShare;
import obligo.engine.heap.ProcessHeap;
import obligo.engine.settler.SettlerLimits;

/**
 * When catch-up pauses, parks and regroups. No verdict depends on these.
 *
 * @param workAStep for each task of a node, in events, obligations or instances
 * @param instancesASlice a huge epoch is declared so many at a time
 * @param mostBacklog no more old epochs are opened while so many of their instances await answers,
 *     and no more searches while a router has half as many rows to take up
 * @param absentEpochs a node is absent once an answer is overdue by so many epochs
 * @param graceMs but it always gets so long to answer a job about the past
 * @param handBackBelow an old job hands back what is open once that is under one part in so many.
 *     Asking again costs as small a part of the job's work, and frees the rest of its memory
 * @param foldEvery an instance is folded each time that it has been judged so often
 * @param opensLive false leaves every instance to catch-up, which tests compare the live path with
 * @param instanceBytes the heap for open instances, with their triggers and answers
 * @param judgementBytes the heap for one stored instance while it is judged. A larger one waits
 */
public record CatchUpLimits(
    int workAStep,
    int instancesASlice,
    int mostBacklog,
    int absentEpochs,
    int graceMs,
    int handBackBelow,
    int foldEvery,
    boolean opensLive,
    LongSupplier instanceBytes,
    Supplier<SettlerLimits> ofSettler,
    long judgementBytes) {
  public static final CatchUpLimits USUAL =
      new CatchUpLimits(
          1 << 14,
          1 << 16,
          1 << 19,
          64,
          2_000,
          16,
          128,
          true,
          () -> 1L << 30,
          () -> SettlerLimits.USUAL,
          3L << 30);

  /** Makes the rare paths common, for the simulator. */
  public static final CatchUpLimits TINY =
      new CatchUpLimits(
          8,
          3,
          30,
          1,
          100,
          2,
          3,
          true,
          () -> 200_000,
          () -> SettlerLimits.TINY,
          USUAL.judgementBytes);

  /** The usual ones, with the rooms that a monitor has in this heap. */
  public static CatchUpLimits of(ProcessHeap heap) {
    return USUAL.withRooms(
        () -> heap.roomOfAMonitor(HeapShare.INSTANCES),
        () -> SettlerLimits.of(heap),
        heap.roomOfAJudgement());
  }

  public CatchUpLimits withWorkAStep(int work) {
    return new CatchUpLimits(
        work,
        instancesASlice,
        mostBacklog,
        absentEpochs,
        graceMs,
        handBackBelow,
        foldEvery,
        opensLive,
        instanceBytes,
        ofSettler,
        judgementBytes);
  }

  public CatchUpLimits withoutLivePath() {
    return new CatchUpLimits(
        workAStep,
        instancesASlice,
        mostBacklog,
        absentEpochs,
        graceMs,
        handBackBelow,
        foldEvery,
        false,
        instanceBytes,
        ofSettler,
        judgementBytes);
  }

  public CatchUpLimits withRooms(LongSupplier bytes, Supplier<SettlerLimits> settler) {
    return withRooms(bytes, settler, judgementBytes);
  }

  public CatchUpLimits withRooms(
      LongSupplier bytes, Supplier<SettlerLimits> settler, long ofAJudgement) {
    return new CatchUpLimits(
        workAStep,
        instancesASlice,
        mostBacklog,
        absentEpochs,
        graceMs,
        handBackBelow,
        foldEvery,
        opensLive,
        bytes,
        settler,
        ofAJudgement);
  }

  /** How many broken and undecided verdicts a node may have on their way to the log. */
  public int failuresInFlight() {
    return workAStep / 2;
  }

  /** So many parked instances would come back from the store in one step. */
  int fewParked() {
    return workAStep / 16;
  }

  /** Usually almost ten minutes, which journals keep anyway unless they are told otherwise. */
  long longestParkedEpochs() {
    return 90L * absentEpochs;
  }

  /** So many facts of an instance are not worth adding up or folding. */
  int fewFacts() {
    return 8 * foldEvery;
  }

  /** One judgement should have no more steps, which take some tens of milliseconds. */
  int mostSteps() {
    return 128 * foldEvery;
  }

  /** The least width of the {@link SendWindow}. It lasts for several round trips to a router. */
  int windowEpochs() {
    return Math.ceilDiv(absentEpochs, 3);
  }

  /** So many rows that a router has not answered do not make it late. */
  int fewSearches() {
    return mostBacklog >> 13;
  }

  /** A router whose receipt takes no longer has no queue to speak of. */
  int promptReceiptMs() {
    return graceMs / 4;
  }

  /** A router that owes answers is absent once it has given none for so long. */
  int absentRouterMs() {
    return 2 * graceMs;
  }

  int reviewEveryMs() {
    return graceMs / 4;
  }

  /** Short windows end sooner than this by themselves. */
  int handBackAfterMs() {
    return 4 * graceMs;
  }
}
