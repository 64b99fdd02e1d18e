package obligo.engine.global;

/** What the verdict log last said of its room for a hub's open instances. */
public enum LogsRoom {
  PLENTY,
  /** A rule that has many runs of open instances makes no more, and its later verdicts wait. */
  SHORT,
  /** No verdict splits a run, and no epoch is declared. */
  FULL
}
