package obligo.monitor.logic;

/** One node's answers to one obligation. */
public interface NodeAnswer {
  /**
   * The watermark: up to and including this epoch, no match means that nothing happened. It is
   * {@code FOREVER} once no more can come.
   */
  long through();

  /** The node's epochs that are over but not complete. Silence proves nothing about those. */
  EpochSet gaps();

  MatchSeries series();
}
