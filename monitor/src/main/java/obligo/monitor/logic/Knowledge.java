package obligo.monitor.logic;

/** What an instance has been told. */
public interface Knowledge {
  /** One witness for each node of the probe's place. */
  Witness[] witnesses(int probe);
}
