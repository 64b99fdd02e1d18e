package obligo.testbed.simulator;

/** What kind of trouble a run has, and so which promises can be held against it. */
public enum Mode {
  /** Nothing goes wrong, and every verdict must be on time. */
  HEALTHY,

  /** One node goes away, and the verdicts that do not need it must be on time. */
  SILENT,

  /** Anything goes wrong. Verdicts may be late, but must all come, once, and be right. */
  FAULTY;

  /** The mix of a campaign that names no mode. */
  public static Mode of(long seed) {
    return switch (Math.floorMod(seed, 8)) {
      case 0 -> HEALTHY;
      case 1 -> SILENT;
      default -> FAULTY;
    };
  }
}
