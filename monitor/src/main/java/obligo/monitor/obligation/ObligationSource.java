package obligo.monitor.obligation;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where answers come from: this node's own settler, another node, or a router. */
public abstract class ObligationSource {
  private final Consumer<String> onLateMatch;
  private Watermarks watermarks = Watermarks.NONE;
  private Runnable onAdvance = () -> {};

  /** {@code onLateMatch} is told what was wrong with each match that is not believed. */
  protected ObligationSource(Consumer<String> onLateMatch) {
    this.onLateMatch = onLateMatch;
  }

  public abstract void ask(OutgoingObligation obligation);

  /** See {@link OutgoingObligation#cancel}. */
  protected abstract void cancel(OutgoingObligation obligation);

  /** Whether it is a router, to which a whole key is worth sending if it is short. */
  public boolean isRouter() {
    return false;
  }

  /** Whether what is withheld from it is likely to be sent soon. */
  protected boolean expectsCredit() {
    return false;
  }

  public final Watermarks watermarks() {
    return watermarks;
  }

  /** Says what to run whenever watermarks have come. There can be only one such listener. */
  public final void onAdvance(Runnable listener) {
    onAdvance = listener;
  }

  public final Runnable listener() {
    return onAdvance;
  }

  /**
   * Gives an obligation one answer, before the watermarks that came with it are set. A match that
   * an earlier watermark has denied is a defect, and is left out: verdicts may rest on the denial.
   */
  protected final void answer(OutgoingObligation asked, @Nullable Matches matches, Status status) {
    for (int i = 0; matches != null && i < matches.size(); i++) {
      if (asked.isUnderWatermark(matches, i)) {
        matches.retain(match -> isBelieved(asked, matches, match));
        break;
      }
    }
    asked.accept(matches, status);
  }

  private boolean isBelieved(OutgoingObligation asked, Matches matches, int match) {
    boolean isLate = asked.isUnderWatermark(matches, match);
    if (isLate) {
      onLateMatch.accept(
          "a match of epoch %d came after its watermark, for an obligation of epoch %d about %s"
              .formatted(
                  matches.epoch(match),
                  asked.anchor(),
                  asked.template().selector(matches.slot(match)).index()));
    }
    return !isLate;
  }

  protected final void forgetWatermarks() {
    watermarks = Watermarks.NONE;
  }

  protected final void setWatermarks(Watermarks now) {
    watermarks = now;
    onAdvance.run();
  }
}
