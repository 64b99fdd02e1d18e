package obligo.verdicts;

import java.util.Map;
import java.util.TreeMap;

/**
 * Tells a partition's owners, again and again, that its disks are short of room. Their nodes then
 * take no events, so that the reserve is left for the verdicts of those that are saved.
 */
final class DiskWarning {
  private static final int EVERY_MS = 1_000;

  /** An owner heeds a warning for so long, which outlasts an election. */
  static final int LASTS_MS = 5_000;

  private final VerdictLogServer.Listener listener;
  private final Map<Integer, Integer> replicasOfOwners = new TreeMap<>();
  private long dueMs = Long.MIN_VALUE;

  DiskWarning(VerdictLogServer.Listener listener) {
    this.listener = listener;
  }

  void leased(int owner, int replica) {
    replicasOfOwners.put(owner, replica);
  }

  void repeat(long nowMs) {
    if (nowMs >= dueMs) {
      dueMs = nowMs + EVERY_MS;
      byte[] warning = new Message.DiskShort().toBytes();
      replicasOfOwners.forEach((owner, replica) -> listener.send(owner, replica, warning, true));
    }
  }
}
