package obligo.monitor;

import java.util.List;
import java.util.function.Supplier;
import obligo.engine.heap.HeapShare;
import obligo.monitor.owner.InstanceEvaluator;
import obligo.monitor.protocol.ObligationRoom;
import obligo.monitor.router.Router;

/** What a hub keeps for other monitors' obligations. */
record RouterHoldings(Budget budget, InstanceEvaluator evaluator, Supplier<List<Router>> routers)
    implements ObligationRoom.Holdings {
  private static final int BYTES_AN_OBLIGATION = 184;
  private static final int BYTES_A_COPY = 120;

  /** In a session's table, which may be half empty. */
  private static final int BYTES_A_PLACE = 40;

  @Override
  public long charge(long incoming, long outgoing) {
    long waiting = 0;
    long bytes =
        subformulaBytes() + BYTES_A_COPY * outgoing + BYTES_A_PLACE * (incoming + outgoing);
    for (Router router : routers.get()) {
      waiting += router.waitingObligations();
      bytes += router.tableBytes() + router.candidateBytes();
    }
    // A rendezvous keeps some that their sessions have let go of.
    bytes += BYTES_AN_OBLIGATION * Math.max(incoming, waiting);
    budget.charge(HeapShare.ROUTED_OBLIGATIONS, bytes);
    return bytes;
  }

  @Override
  public long roomBytes() {
    return budget.routedObligationBytes();
  }

  @Override
  public long subformulaBytes() {
    return evaluator.subformulaBytes();
  }

  @Override
  public void sweep() {
    routers.get().forEach(Router::sweep);
  }
}
