package obligo.engine;

/** The monitor of a partition's leader. */
public interface Hub extends Monitor {
  /** See {@link obligo.verdicts.VerdictLogServer#startCold}. */
  void startCold(Runnable whenChecked);
}
