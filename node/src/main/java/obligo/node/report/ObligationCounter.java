package obligo.node.report;

import java.util.concurrent.atomic.LongAdder;
import obligo.monitor.metrics.ObligationCounts;
import obligo.monitor.metrics.TrafficListener;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Template;

/** Counts the obligations that any number of monitors send. Any thread may call it. */
public final class ObligationCounter implements TrafficListener {
  private final LongAdder atoms = new LongAdder();
  private final LongAdder subformulas = new LongAdder();

  @Override
  public void obligationSent(Join join, Template template, NodeSet nodes, boolean toHub) {
    (template.formula() == null ? atoms : subformulas).increment();
  }

  public ObligationCounts counts() {
    return new ObligationCounts(atoms.sum(), subformulas.sum());
  }
}
