package obligo.sources.writers;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.SourceState;

/**
 * Notices when a writer's times leap by far more than they usually do. Posts in between may be on
 * their way, so the hole is waited for. If the writer's {@link Rhythm} was steady they may have
 * been dropped, so what stays empty ends as a gap.
 *
 * <p>A writer may stand still while it waits for its source. It shows that by ending its silence
 * with the post at which it stood, and with no longer backlog. Only such a wait, and the time for
 * which the source kept it waiting for an answer, are taken off the leap that follows. Or else the
 * time of shipping is, if the leap ends in a post that came quicker, as a tick does.
 *
 * <pre>
 * habit = pause runFrom stepsOfRun silence (hasWaited &lt;&lt; 1 | isDoubted) (stoodAt waited)?
 * </pre>
 */
public final class Holes {
  public static final int TAG = 6;

  private static final int MOST_WRITERS = 1000;
  private static final int POSTS_TO_KNOW_A_WRITER = 5;
  private static final long NOTE_EVERY_MS = 1000;
  private static final long STEP_OF_A_SAVED_PAUSE_MS = 100;

  /**
   * What the next leader needs of a writer. It seldom changes while that posts steadily.
   *
   * @param silenceMs without the time of holds. It is 0 until that is unusual, and grows no further
   *     once it suggests a loss
   * @param waitedMs as a {@link Writer}'s, or 0 once that has moved on from {@code stoodAtMs}
   */
  public record Habit(
      long pauseMs,
      long runFromMs,
      long stepsOfRun,
      long silenceMs,
      boolean isDoubted,
      long stoodAtMs,
      long waitedMs) {
    static final Habit NONE = new Habit(0, 0, 0, 0, false, 0, 0);

    public void write(ByteWriter out) {
      LongStream.of(pauseMs, runFromMs, stepsOfRun, silenceMs).forEach(out::writeVarint);
      out.writeVarint((waitedMs > 0 ? 2 : 0) + (isDoubted ? 1 : 0));
      if (waitedMs > 0) {
        LongStream.of(stoodAtMs, waitedMs).forEach(out::writeVarint);
      }
    }

    public static Habit read(ByteReader in) {
      long pauseMs = in.readVarint();
      long runFromMs = in.readVarint();
      long stepsOfRun = in.readVarint();
      long silenceMs = in.readVarint();
      int flags = in.readBelow(4);
      long stoodAtMs = flags < 2 ? 0 : in.readVarint();
      long waitedMs = flags < 2 ? 0 : in.readVarint();
      return new Habit(
          pauseMs, runFromMs, stepsOfRun, silenceMs, flags % 2 == 1, stoodAtMs, waitedMs);
    }
  }

  private static final class Writer {
    Rhythm rhythm = Rhythm.NONE;
    final UsualPauses pauses = new UsualPauses();
    long posts;

    /** When its last post was saved, by the writers' clock. */
    long heardMs;

    /** Until then its backlog may come in any order, and each further leap is a hole too. */
    long doubtedUntilMs;

    /** That backlog has no later time than this. */
    long endOfBacklogMs;

    /** A hole that begins before this time of its own follows a loss, and so may be one. */
    long unsettledUntilMs;

    /** The hold's stamp at its last post. */
    long heardStampMs;

    /** It stood at this time of its own, and waited so long for the source. */
    long stoodAtMs;

    long waitedMs;

    /** How long its last post waited for its answer, if that was long. */
    long unansweredMs;

    /** How far its times lag the node's clock, as far as that came about while it kept posting. */
    long shippingMs;

    /** How much of a leap from that time its wait explains. */
    long waitAt(long timeMs) {
      return timeMs - stoodAtMs <= rhythm.slackMs() ? waitedMs : 0;
    }
  }

  private final SourceState state;
  private final Map<String, Writer> writers = new HashMap<>();
  private long notedMs;
  private boolean hasUnsavedSilence;

  Holes(SourceState state) {
    this.state = state;
  }

  /** An earlier leader knew this writer, which had come so far. */
  void inherit(String writer, long reachedMs, long nowMs) {
    if (reachedMs > 0) {
      Habit habit = state.habits.view().getOrDefault(writer, Habit.NONE);
      var known = new Writer();
      known.rhythm = new Rhythm(reachedMs, habit.pauseMs, habit.runFromMs, habit.stepsOfRun);
      if (habit.pauseMs > 0) {
        known.pauses.add(habit.pauseMs, /* isSteady= */ false);
      }
      known.posts = POSTS_TO_KNOW_A_WRITER;
      known.stoodAtMs = habit.stoodAtMs;
      known.waitedMs = habit.waitedMs;
      // Or a post that comes once more would have the same wait counted twice.
      known.heardMs = reachedMs + known.waitAt(reachedMs);
      known.heardStampMs = state.hold.stampMs() - habit.silenceMs;
      if (habit.isDoubted) {
        doubt(known, state.writersTimeMs(nowMs), nowMs);
      }
      writers.put(writer, known);
    }
  }

  void advanceTo(long nowMs) {
    if (Math.abs(nowMs - notedMs) >= NOTE_EVERY_MS) {
      notedMs = nowMs;
      List.copyOf(state.habits.view().keySet()).stream()
          .filter(writer -> !writers.containsKey(writer))
          .forEach(state.habits::remove);
      writers.forEach((writer, known) -> noteHabit(writer, known, nowMs));
    }
  }

  /** A source that waits for a silent writer saves nothing else, so this needs an entry. */
  boolean hasUnsavedSilence() {
    hasUnsavedSilence &= state.habits.hasChanges();
    return hasUnsavedSilence;
  }

  private void noteHabit(String writer, Writer known, long nowMs) {
    Rhythm rhythm = known.rhythm;
    long silenceMs = unheldSilenceMs(known);
    boolean isSilent = silenceMs > rhythm.slackMs();
    boolean isDoubted = nowMs < known.doubtedUntilMs;
    if (!rhythm.isSteady() && !isDoubted && (isSilent || rhythm.stepsOfRun() < 2)) {
      state.habits.remove(writer);
      return;
    }
    // Rounded down, so that the next leader misses no loss that this one would have seen.
    long longestMs =
        Math.max(
            rhythm.pauseMs(),
            Math.min(known.pauses.longestMs(), rhythm.longestLullMs(0) / Rhythm.PAUSES_OF_SLACK));
    long pauseMs = longestMs / STEP_OF_A_SAVED_PAUSE_MS * STEP_OF_A_SAVED_PAUSE_MS;
    long savedSilenceMs =
        isSilent && rhythm.isSteady()
            ? Math.min(silenceMs, rhythm.longestLullMs(Frontiers.SILENT_AFTER_MS) + 1)
            : 0;
    long waitedMs = known.waitAt(rhythm.reachedMs());
    state.habits.put(
        writer,
        new Habit(
            pauseMs,
            rhythm.runFromMs(),
            rhythm.stepsOfRun(),
            savedSilenceMs,
            isDoubted,
            waitedMs > 0 ? known.stoodAtMs : 0,
            waitedMs));
    hasUnsavedSilence |= savedSilenceMs > 0;
  }

  /** A longer hole in a steady writer's times is taken for a loss. */
  private long longestLullMs(Writer known) {
    long byChanceMs = Math.min(known.pauses.boundMs(), known.rhythm.longestLullMs(0));
    return Math.max(
        state.source.timing().maxPauseMs(), Math.max(known.rhythm.slackMs(), byChanceMs));
  }

  /**
   * The posts that were taken between these times, of the writers' clock, are answered only now.
   */
  void answeredSlowly(long beganMs, long clockMs) {
    writers.values().stream()
        .filter(known -> known.heardMs >= beganMs && known.unansweredMs == 0)
        .forEach(known -> known.unansweredMs = clockMs - known.heardMs);
  }

  void forget(String writer) {
    writers.remove(writer);
    state.habits.remove(writer);
  }

  /**
   * A post has been saved.
   *
   * @param timesMs of its records, in their order
   * @param untilMs see {@code LiveSource.Post}
   * @param clockMs the writers' present time
   */
  void posted(String writer, long[] timesMs, long untilMs, long clockMs, long nowMs) {
    if (writers.size() >= MOST_WRITERS && !writers.containsKey(writer)) {
      writers
          .values()
          .removeIf(it -> it.rhythm.reachedMs() < state.sealedUntilMs() && !it.rhythm.isSteady());
      if (writers.size() >= MOST_WRITERS) {
        return;
      }
    }
    Writer known = writers.computeIfAbsent(writer, _ -> new Writer());
    long reachedMs = known.rhythm.reachedMs();
    long latenessMs = state.lateness.ms();
    long newestMs = 0;
    long pauseMs = 0;
    if (timesMs.length > 0) {
      long oldestMs = timesMs[0];
      for (long timeMs : timesMs) {
        pauseMs = Math.max(pauseMs, newestMs == 0 ? 0 : timeMs - newestMs);
        oldestMs = Math.min(oldestMs, timeMs);
        newestMs = Math.max(newestMs, timeMs);
      }
      long lastMs = timesMs[timesMs.length - 1];
      // A time that the rest of its own post stays far behind is a stray, and fills nothing.
      boolean hasAStray = lastMs < newestMs - latenessMs && lastMs > reachedMs;
      if (state.doubts.fill(writer, oldestMs, hasAStray ? lastMs : newestMs, nowMs)) {
        doubt(known, clockMs, nowMs);
      }
      if (untilMs == 0 && reachedMs > 0) {
        awaitAnyBacklog(known, newestMs, clockMs, nowMs);
        if (hasAStray) {
          pauseMs = Math.max(pauseMs, leap(writer, known, reachedMs, oldestMs, nowMs));
          var _ = leap(writer, known, lastMs, newestMs, nowMs);
        } else if (known.rhythm.isSteady() && newestMs - reachedMs > longestLullMs(known)) {
          pauseMs = leapThrough(writer, known, timesMs, nowMs);
        } else {
          pauseMs = Math.max(pauseMs, leap(writer, known, reachedMs, oldestMs, nowMs));
        }
      }
    }
    if (untilMs > reachedMs && reachedMs > 0) {
      pauseMs = Math.max(pauseMs, idled(known, untilMs - reachedMs));
    }
    if (pauseMs > 0) {
      boolean isSteady = known.rhythm.isSteady();
      known.pauses.add(Math.min(pauseMs, known.rhythm.slackMs()), isSteady);
    }
    if (timesMs.length > 0 || pauseMs > 0) {
      known.rhythm = known.rhythm.afterAPauseOf(pauseMs);
    }
    long statedMs = Math.max(newestMs, untilMs);
    boolean isLive = Rhythm.isLive(statedMs, clockMs, latenessMs);
    noteAnyWait(known, statedMs, clockMs);
    noteShipping(known, nowMs - Math.max(statedMs, reachedMs), clockMs);
    known.unansweredMs = 0;
    known.heardMs = clockMs;
    known.heardStampMs = state.hold.stampMs();
    if (statedMs > reachedMs) {
      // A steady writer's backlog is no history, and its end may have been dropped.
      known.rhythm = known.rhythm.afterAStepTo(statedMs, isLive || known.rhythm.isSteady());
      known.posts++;
    }
    noteHabit(writer, known, nowMs);
  }

  /** A wait that is too short to be noted leaves no hole either. */
  private static void noteAnyWait(Writer known, long statedMs, long clockMs) {
    long reachedMs = known.rhythm.reachedMs();
    long slackMs = known.rhythm.slackMs();
    long waitMs = clockMs - known.heardMs - Math.max(0, statedMs - reachedMs);
    boolean stoodStill = reachedMs > 0 && Math.abs(statedMs - reachedMs) <= slackMs;
    if (!stoodStill) {
      return;
    }
    long earlierMs = known.waitAt(reachedMs);
    // A writer that moves on between short waits is slow, and does not stand still.
    long totalMs = statedMs <= reachedMs || waitMs > slackMs ? earlierMs + waitMs : waitMs;
    if (waitMs < 0) {
      // It catches up, as one that polls does with each flush.
      known.waitedMs = Math.max(0, earlierMs + waitMs);
    } else if (waitMs > slackMs / 2 && totalMs > earlierMs) {
      known.waitedMs = totalMs;
      known.stoodAtMs = reachedMs;
    }
  }

  /** The lag that an unusual silence leaves is a backlog, whose end may have been dropped. */
  private static void noteShipping(Writer known, long lagMs, long clockMs) {
    long silenceMs = clockMs - known.heardMs;
    long mostMs = known.shippingMs + (silenceMs <= known.rhythm.slackMs() ? silenceMs : 0);
    known.shippingMs = Math.max(0, Math.min(mostMs, lagMs));
  }

  /**
   * How much quicker than its writer's last ones a record came. A slow shipper that drops its
   * backlog looks the same, so this explains nothing of a long leap.
   */
  private long quickerByMs(Writer known, long fromMs, long toMs, long nowMs) {
    long lagMs = Math.max(0, nowMs - toMs);
    return toMs - fromMs > Frontiers.SILENT_AFTER_MS
        ? 0
        : Math.min(known.shippingMs, state.lateness.ms()) - lagMs;
  }

  private long heldSilenceMs(Writer known, long clockMs) {
    return clockMs - known.heardMs - unheldSilenceMs(known);
  }

  private long unheldSilenceMs(Writer known) {
    return state.hold.stampMs() - known.heardStampMs;
  }

  private boolean isHeld() {
    return state.hold.reason().isPresent();
  }

  /**
   * The step to an {@code until} is a pause too, and this gives its length. An unusual one counts
   * only in part, lest one long lull hide the holes that follow it.
   */
  private static long idled(Writer known, long lengthMs) {
    long slackMs = known.rhythm.slackMs();
    if (lengthMs > slackMs) {
      known.rhythm = known.rhythm.withoutItsRun();
    }
    return Math.min(lengthMs, slackMs);
  }

  /**
   * A writer that ends an unusual silence with an old post was held up. Its other posts may come in
   * any order, and leave holes that are too short to see.
   */
  private void awaitAnyBacklog(Writer known, long newestMs, long clockMs, long nowMs) {
    long usualMs = clockMs - known.rhythm.slackMs() - state.lateness.ms();
    if (known.posts >= POSTS_TO_KNOW_A_WRITER && Math.max(known.heardMs, newestMs) < usualMs) {
      state.doubts.awaited.add(known.rhythm.reachedMs() - state.lateness.ms(), nowMs);
    }
  }

  /** A post that spans a hole has it between two of its records. Returns its longest pause. */
  private long leapThrough(String writer, Writer known, long[] timesMs, long nowMs) {
    long fromMs = known.rhythm.reachedMs();
    long pauseMs = 0;
    for (long toMs : Arrays.stream(timesMs).sorted().toArray()) {
      pauseMs = Math.max(pauseMs, leap(writer, known, fromMs, toMs, nowMs));
      fromMs = Math.max(fromMs, toMs);
    }
    return pauseMs;
  }

  /** Returns its length if it may have been an ordinary pause, and otherwise 0. */
  private long leap(String writer, Writer known, long fromMs, long toMs, long nowMs) {
    long slackMs = known.rhythm.slackMs();
    long lengthMs = toMs - fromMs;
    if (lengthMs <= slackMs) {
      return lengthMs;
    }
    long waitedMs = known.waitAt(fromMs) + known.unansweredMs;
    known.unansweredMs = 0;
    // What happened during the wait may come in several posts, with leaps between them.
    known.stoodAtMs = toMs;
    known.waitedMs = Math.max(0, waitedMs - lengthMs);
    long pauseMs = lengthMs - Math.max(waitedMs, quickerByMs(known, fromMs, toMs, nowMs));
    boolean isLong = pauseMs > longestLullMs(known) && !hasEndedAcrossAHold(known, toMs, nowMs);
    boolean isALoss = isLong && known.rhythm.isSteady();
    // One that has made no ordinary step since its loss may only have slowed down a little.
    boolean isUnsettled =
        fromMs < known.unsettledUntilMs
            && (known.rhythm.stepsOfRun() > 2 || lengthMs > Rhythm.STEADY_AFTER_MS);
    boolean isGap = isALoss || (isLong && isUnsettled) || nowMs < known.doubtedUntilMs;
    boolean isAwaited =
        known.posts >= POSTS_TO_KNOW_A_WRITER
            && toMs - Math.max(fromMs, state.sealedUntilMs()) > slackMs;
    if (isGap || isAwaited) {
      // A short hole is likely a pause, and so holds the seals back by little.
      long marginMs = Math.min(state.lateness.ms(), lengthMs);
      state.doubts.add(
          new Doubts.Doubt(writer, fromMs, toMs, marginMs, slackMs, isGap, List.of()), nowMs);
    }
    if (!known.rhythm.isSteady()) {
      known.rhythm = known.rhythm.withoutItsRun();
    } else if (isGap) {
      known.rhythm = known.rhythm.withoutItsSteps();
    }
    if (isALoss) {
      known.unsettledUntilMs = toMs + Rhythm.STEADY_AFTER_MS;
      doubt(known, state.writersTimeMs(nowMs), nowMs);
    } else if (isGap && fromMs < known.endOfBacklogMs - slackMs) {
      // Were a later leap to renew it, a writer that has slowed down would be doubted for ever.
      doubt(known, known.endOfBacklogMs, nowMs);
    }
    // A leap just after an outage of the source says nothing of the writer's habits.
    return isGap || isHeld() ? 0 : Math.max(0, pauseMs);
  }

  /** What has ended without a silent writer that the source knows is a gap already. */
  private boolean hasEndedAcrossAHold(Writer known, long toMs, long nowMs) {
    long slackMs = known.rhythm.slackMs();
    return heldSilenceMs(known, state.writersTimeMs(nowMs)) > slackMs
        && toMs - state.sealedUntilMs() <= slackMs;
  }

  private void doubt(Writer known, long endOfBacklogMs, long nowMs) {
    known.endOfBacklogMs = endOfBacklogMs;
    known.doubtedUntilMs = nowMs + state.source.timing().retryMs();
  }
}
