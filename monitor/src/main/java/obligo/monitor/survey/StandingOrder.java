package obligo.monitor.survey;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** How far one peer has been told some diaries. */
public final class StandingOrder {
  private final OrderForm form;
  private final LongConsumer hurry;
  private final long[] next;

  /** The diary that each node was last told from. One that has been begun anew is told afresh. */
  private final @Nullable Diary[] toldFrom;

  private List<Diary> diaries = List.of();
  private IntPredicate wanted = _ -> true;
  private long dueMs = Long.MAX_VALUE;
  private boolean cancelled;
  private boolean doubted;
  private boolean foundADiaryCut;

  StandingOrder(OrderForm form, LongConsumer hurry) {
    this.form = form;
    this.hurry = hurry;
    next = form.from().clone();
    toldFrom = new Diary[next.length];
  }

  OrderForm form() {
    return form;
  }

  /** The list may change later. */
  void serve(List<Diary> served, IntPredicate probes) {
    diaries = served;
    wanted = probes;
  }

  long next(int diary) {
    return next[diary];
  }

  void cancel() {
    cancelled = true;
  }

  boolean isCancelled() {
    return cancelled;
  }

  /** The diaries have grown, and the peer must be told by then. */
  void tellBy(long deadlineMs) {
    if (deadlineMs < dueMs && !cancelled) {
      dueMs = deadlineMs;
      hurry.accept(deadlineMs);
    }
  }

  /** Unless the peer takes its present news, it no longer counts as listening. */
  void beginToDoubt() {
    doubted = hasNews();
  }

  boolean isListening() {
    return !doubted && !cancelled;
  }

  /** Whether it has lately found that a diary begins after what is {@link #next} of it. */
  boolean takeComplaint() {
    boolean complaint = foundADiaryCut && !cancelled;
    foundADiaryCut = false;
    return complaint;
  }

  boolean hasNews() {
    return dueMs != Long.MAX_VALUE;
  }

  /** One instalment for each diary. */
  List<Instalment> take() {
    List<Instalment> instalments = new ArrayList<>(next.length);
    boolean isLeft = false;
    doubted = false;
    for (int i = 0; i < next.length; i++) {
      Diary diary = diaries.get(i);
      if (next[i] < diary.first()) {
        foundADiaryCut = true;
        instalments.add(Instalment.quiet(-1, false));
        continue;
      }
      Instalment instalment = diary.instalment(next[i], !diary.equals(toldFrom[i]), wanted);
      if (next[i] < FOREVER && instalment.mark() >= next[i]) {
        next[i] = plus(instalment.mark(), 1);
        toldFrom[i] = diary;
      }
      isLeft |= instalment.ended() < diary.ended();
      instalments.add(instalment);
    }
    if (isLeft) {
      hurry.accept(dueMs);
    } else {
      dueMs = Long.MAX_VALUE;
    }
    return instalments;
  }
}
