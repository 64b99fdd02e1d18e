package obligo.sources.writers;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import obligo.model.EpochTimes;
import obligo.sources.LiveSource;
import obligo.sources.LiveSource.Post;
import obligo.sources.SourceState;
import obligo.sources.batches.Batcher;
import obligo.sources.batches.Coverage;
import obligo.sources.batches.RecordCounts;
import obligo.sources.records.RefusedPost;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Timestamps;

/**
 * Writers whose events happen when they arrive, so that the clock is their watermark. What is sent
 * again happens when it arrives again, so nothing is waited for, and all {@link Outages} are gaps.
 */
public final class ArrivalWriters extends WriterPolicy {
  public static final int TAG = 5;

  /** The posts of one restatement follow each other within this time. */
  private static final long LONGEST_PAUSE_OF_A_RESTATEMENT_MS = 1000;

  /**
   * A restatement that may go on in further posts, since its last post ended with a change of a
   * state. Nothing tells those from new changes, so they count as delayed.
   *
   * @param lastMs when the last of them came
   * @param isOpen whether more may follow. No epoch of it ends until then
   */
  private record Restatement(long fromMs, long lastMs, boolean isOpen) {
    static final Restatement NONE = new Restatement(0, 0, false);
  }

  private final EpochTimes times;
  private final long retryMs;
  private final Outages outages;
  private Restatement restatement = Restatement.NONE;

  ArrivalWriters(SourceState state) {
    super(state);
    times = state.source.times();
    retryMs = state.source.timing().retryMs();
    outages = new Outages(state.hold);
  }

  @Override
  public Stream<Watermark> watermarks(long takenUntilMs, long nowMs) {
    long reachedMs = state.frontiers.reachedByAll(nowMs) - latenessMs();
    return Stream.of(
        Watermark.at(restatement.isOpen ? Math.min(reachedMs, restatement.fromMs) : reachedMs));
  }

  @Override
  public int rankOf(String writer, long epoch) {
    return 0;
  }

  @Override
  public Waiting waiting(long nowMs) {
    Set<String> lockedOut = state.lockedOut.view().keySet();
    return lockedOut.isEmpty()
        ? super.waiting(nowMs)
        : new Waiting(
            Optional.of(
                "the tokens of these writers were revoked: %s. Its epochs end as gaps until each posts with a new one, or is given up with ./obligo skip and --as gap"
                    .formatted(String.join(", ", lockedOut))),
            lockedOut.size(),
            0,
            true);
  }

  @Override
  public Coverage.Epochs delayedEpochs() {
    long sealedUntilMs = state.sealedUntilMs();
    if (state.delayedUntilMs > sealedUntilMs) {
      return new Coverage.Epochs(
          times.epochAt(state.lost.startOfOneUpTo(sealedUntilMs)),
          times.epochAt(Math.max(state.delayedUntilMs - 1, restatement.lastMs)) + 1);
    }
    return restatement.lastMs > restatement.fromMs
        ? new Coverage.Epochs(
            times.epochAt(restatement.fromMs), times.epochAt(restatement.lastMs) + 1)
        : Coverage.Epochs.NONE;
  }

  @Override
  public void begin(long lastServedMs, long nowMs) {
    outages.begin(lastServedMs, !state.counts.equals(RecordCounts.NONE), nowMs);
  }

  @Override
  public void noteUnknownPast(long nowMs) {
    state.firstWatch.beginsBy(nowMs);
  }

  @Override
  public long endOfLossAtARestore(long nowMs) {
    return SourceState.UNTIL_TOLD_MS;
  }

  @Override
  public void advanceTo(long nowMs) {
    outages.advanceTo(nowMs);
    if (!state.lockedOut.view().isEmpty()) {
      outages.refused(nowMs + retryMs);
    }
    state.noteLoss(outages.untilMs());
    if (restatement.isOpen
        && (Math.abs(nowMs - restatement.lastMs) > LONGEST_PAUSE_OF_A_RESTATEMENT_MS
            || nowMs - restatement.fromMs > retryMs)) {
      restatement = new Restatement(restatement.fromMs, restatement.lastMs, false);
    }
  }

  /** Deadlines must not pass for a leap, so the epochs that it leapt over are gaps. */
  @Override
  public void clockLeapt(long ms, long nowMs) {
    outages.clockLeapt(ms);
    if (ms > SourceState.SLIGHT_LEAP_MS) {
      state.noteLoss(nowMs);
    }
  }

  @Override
  public Post admit(Post post, long nowMs) {
    List<SourceRecord> records = new ArrayList<>(post.records().size());
    long restatedMs = restatement.isOpen ? restatement.fromMs : 0;
    for (SourceRecord record : post.records()) {
      restatedMs = record.restates() && !state.batcher.isRepeat(record.id()) ? nowMs : restatedMs;
      // A change that was saved before the restatement began is sent again on purpose.
      boolean isRestated =
          restatedMs > 0
              && record.changesState()
              && state.batcher.wasSavedBefore(
                  record.id(), state.hold.stampMs() - (nowMs - restatedMs));
      records.add(
          (isRestated ? record.restatedAt(restatedMs) : record).at(nowMs * Timestamps.NANOS_IN_MS));
    }
    return post.with(records, post.key());
  }

  @Override
  public void took(Post post, Batcher.Placed placed, long nowMs) {
    state.firstWatch.saw(post.records(), 0, state.batcher.nextEpoch());
    if (state.lockedOut.view().containsKey(post.writer())
        && !state.tokens.isLockedOut(post.writer())) {
      state.lockedOut.remove(post.writer());
    }
    state.frontiers.wrote(post.writer(), post.newestMs());
    state.frontiers.isAlive(post.writer(), post.untilMs());
    if (placed.counts().saved() > 0 && state.sealedUntilMs() - nowMs > SourceState.SLIGHT_LEAP_MS) {
      // The clock has been set back, so this epoch gets the events of a longer time.
      state.noteLoss(times.startMs(placed.throughEpoch() + 1));
    }
    boolean isNameless = post.key() == null && state.source.shape().id() == null;
    if (placed.counts().saved() > 0 && isNameless && nowMs < outages.untilMs()) {
      // It may have been saved before the outage, which lost its answer.
      state.forgotten.extendTo(nowMs + 1);
    }
    if (placed.counts().saved() > 0 && outages.mayBeSendingAgain(post.writer(), nowMs)) {
      state.noteLoss(nowMs + 1);
    }
    if (placed.counts().saved() > 0 || placed.counts().repeated() == 0) {
      noteRestatement(post.records().stream().filter(SourceRecord::matters).toList(), nowMs);
    }
  }

  private void noteRestatement(List<SourceRecord> records, long nowMs) {
    boolean goesOn = restatement.isOpen && records.stream().anyMatch(SourceRecord::changesState);
    if (goesOn) {
      restatement = new Restatement(restatement.fromMs, nowMs, true);
    } else if (records.stream().anyMatch(SourceRecord::restates)
        && (records.getLast().restates() || records.getLast().changesState())) {
      boolean isEarlierUnsealed = restatement.lastMs >= state.sealedUntilMs();
      restatement = new Restatement(isEarlierUnsealed ? restatement.fromMs : nowMs, nowMs, true);
    }
  }

  @Override
  public void skipTo(long timeMs) {
    state.lockedOut.removeIf(_ -> true);
    state.tokens.forgetLost();
    state.source.timing().writers().forEach(name -> state.frontiers.isAlive(name, timeMs));
  }

  @Override
  public void refused(String writer, RefusedPost post, long nowMs) {
    if (writer.equals(LiveSource.NO_WRITER)) {
      outages.refusedAll(nowMs);
    } else {
      state.lostUntilMs = Math.max(state.lostUntilMs, nowMs + retryMs);
      outages.refused(writer, nowMs + retryMs, nowMs);
    }
  }

  @Override
  public void refusedUntilASeal(String writer, List<SourceRecord> records, long nowMs) {
    outages.refusedAll(nowMs);
  }

  @Override
  public void noteSilentProcess(String process, long nowMs) {
    state.hold.refused("or perhaps hangs at %s, which does not answer".formatted(process));
    outages.refused(nowMs + retryMs);
  }

  @Override
  public void noteLockedOut(String writer, long nowMs) {
    state.hold.refused("the token of %s was revoked".formatted(writer));
    state.lockedOut.put(writer, nowMs);
    outages.refused(nowMs + retryMs);
  }

  @Override
  public void noteSilentReplica(long nowMs) {
    outages.missedAReplica(retryMs, nowMs);
  }

  @Override
  public void noteThatAllReplicasAnswer(long nowMs) {
    outages.heardAllReplicas(nowMs);
  }

  @Override
  public void finishedSaving(long beganMs, long nowMs) {
    outages.waited(nowMs - beganMs, nowMs);
  }
}
