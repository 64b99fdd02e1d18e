package obligo.verdicts;

import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Has each node of a partition show a new hub that it is not ahead of the log. A node that has
 * nothing more to report would otherwise never show that the log has lost its verdicts.
 */
final class LeaseAudit {
  private final BitSet unchecked = new BitSet();
  private final BitSet checked = new BitSet();
  private final VerdictLogServer.Listener listener;
  private long dueMs;

  LeaseAudit(int[] nodes, VerdictLogServer.Listener listener) {
    this.listener = listener;
    IntStream.of(nodes).forEach(unchecked::set);
  }

  /** Notes that the log has agreed with an owner's lease, or has given it a new one. */
  void passed(int owner) {
    unchecked.clear(owner);
    checked.set(owner);
  }

  void include(int node) {
    unchecked.set(node, !checked.get(node));
  }

  IntStream unchecked() {
    return unchecked.stream();
  }

  boolean isDone() {
    return unchecked.isEmpty();
  }

  /** Returns when to call again. */
  long step(long nowMs) {
    if (nowMs >= dueMs) {
      dueMs = nowMs + Outbox.RESEND_MS;
      // A restored log may be wrong about which replica leads.
      unchecked.stream()
          .forEach(node -> listener.sendToEveryReplica(node, new Message.LeaseQuery().toBytes()));
    }
    return isDone() ? Long.MAX_VALUE : dueMs;
  }
}
