package obligo.backtest;

/** Which monitors a {@link VirtualCluster} runs. */
public enum Core {
  /** Those of {@link obligo.monitor}, which real clusters run by default. */
  OLD,

  /** Those of {@link obligo.engine}, which know the whole language. */
  NEW
}
