package obligo.monitor;

import obligo.engine.heap.HeapShare;
import obligo.monitor.owner.InstanceEvaluator;
import obligo.monitor.protocol.ObligationRoom;

/** What a node keeps for other monitors' obligations. */
record SettlerHoldings(Budget budget, InstanceEvaluator evaluator, boolean hasStates)
    implements ObligationRoom.Holdings {
  /** Itself and its watch take 184, and the rest is for tables that may be half empty. */
  private static final int BYTES_AN_OBLIGATION = 300;

  @Override
  public long charge(long incoming, long outgoing) {
    long bytes = BYTES_AN_OBLIGATION * incoming + subformulaBytes();
    budget.charge(HeapShare.OBLIGATIONS, bytes);
    return bytes;
  }

  @Override
  public long roomBytes() {
    return budget.obligationBytes(hasStates);
  }

  @Override
  public long subformulaBytes() {
    return evaluator.subformulaBytes();
  }

  @Override
  public void sweep() {}
}
