package obligo.node.host;

/** Keeps a replica from hearing that it has lost its lead, as an unlucky pause would. */
public final class LateNotice {
  private LateNotice() {}

  public static void during(Replica replica, Runnable action) {
    synchronized (replica.monitors) {
      action.run();
    }
  }
}
