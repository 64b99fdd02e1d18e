package obligo.monitor.obligation;

/** Where answers come from: this node's own settler, another node, or a router. */
public abstract class ObligationSource {
  private Watermarks watermarks = Watermarks.NONE;
  private Runnable onAdvance = () -> {};

  public abstract void ask(OutgoingObligation obligation);

  /** See {@link OutgoingObligation#cancel}. */
  protected abstract void cancel(OutgoingObligation obligation);

  /** Whether it is a router, to which a whole key is worth sending if it is short. */
  public boolean isRouter() {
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

  protected final void forgetWatermarks() {
    watermarks = Watermarks.NONE;
  }

  protected final void setWatermarks(Watermarks now) {
    watermarks = now;
    onAdvance.run();
  }
}
