package obligo.monitor.protocol;

/**
 * What it takes to write or read the parts of a message, in eighths of a unit of a monitor's work.
 */
final class Work {
  static final int UNIT = 8;
  static final int ASK = 3;
  static final int ANSWER = 2;

  /** A match or a fed key. */
  static final int SMALL_ITEM = 1;

  private Work() {}
}
