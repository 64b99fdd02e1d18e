package obligo.node.http;

/** For tests of what a process answers when it has just stood still. */
public final class Pauses {
  private Pauses() {}

  /** Every server in this JVM then acts for two seconds as it does after a pause. */
  public static void feignOne() {
    PauseDetector.shared().tick(0);
  }
}
