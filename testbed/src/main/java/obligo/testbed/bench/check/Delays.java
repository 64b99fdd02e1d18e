package obligo.testbed.bench.check;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import obligo.model.Verdict;
import obligo.testbed.bench.plan.Phases;
import org.HdrHistogram.Histogram;

/**
 * Records how long things took. A verdict's delay is filed twice under the epoch that made it
 * decidable: finely by period, and coarsely by step. Safe for many threads.
 */
public final class Delays {
  /** What a histogram measures. */
  public enum Measure {
    DELAY,
    DELAY_IN_STEP,
    /** Of a rule whose lookups follow one another, by how many do. */
    DELAY_OF_SAGA,
    /** From the end of an epoch until a node acknowledged its batch. */
    ACKNOWLEDGEMENT,
    /** From the end of an epoch until the driver had handed its batch to the client. */
    SENDING,
    /** Of one owner's steady verdicts, coarsely. */
    DELAY_AT_NODE,
    ACKNOWLEDGEMENT_AT_NODE
  }

  /** Whether an instance reads one of the nodes that were named for the run. */
  public enum Need {
    INDEPENDENT,
    DEPENDENT
  }

  private static final int KINDS = 4;

  private final Phases phases;
  private final Histograms histograms = new Histograms();

  // The histograms again, by number: looking one up by label is too slow for every verdict.
  private final Histogram[] byPeriod = new Histogram[Phases.Period.values().length * KINDS];
  private final Histogram[] byStep;
  private final Map<Measure, Map<String, Histogram>> byNode = new EnumMap<>(Measure.class);

  private long worst;

  public Delays(Phases phases) {
    this.phases = phases;
    byStep = new Histogram[phases.steps() * KINDS];
  }

  public static String stepLabel(int step) {
    return "step" + step;
  }

  /** Labels have no spaces, and a node may have the name of any other label. */
  public static String nodeLabel(String node) {
    return "node:" + node.replace(' ', '-');
  }

  /** Takes a verdict that is met or broken. */
  synchronized void verdict(long decidable, Verdict verdict, Need need, long millis) {
    Phases.Period period = phases.periodOf(decidable);
    int step = phases.stepOf(decidable);
    int kind = 2 * verdict.ordinal() + need.ordinal();
    int fine = period.ordinal() * KINDS + kind;
    int coarse = step * KINDS + kind;
    if (byPeriod[fine] == null) {
      byPeriod[fine] = histograms.at(Histograms.FINE, Measure.DELAY, period, verdict, need);
    }
    if (byStep[coarse] == null) {
      byStep[coarse] =
          histograms.at(Histograms.COARSE, Measure.DELAY_IN_STEP, stepLabel(step), verdict, need);
    }
    byPeriod[fine].recordValue(millis);
    byStep[coarse].recordValue(millis);
    worst = Math.max(worst, millis);
  }

  /** Takes such a verdict once more, if its rule has several steps. */
  synchronized void sagaVerdict(long decidable, int ruleSteps, long millis) {
    histograms
        .at(Histograms.FINE, Measure.DELAY_OF_SAGA, phases.periodOf(decidable), ruleSteps)
        .recordValue(millis);
  }

  /** Takes a verdict or an acknowledgement once more, under the name of its node. */
  public synchronized void atNode(Measure measure, String node, long epoch, long millis) {
    if (phases.periodOf(epoch) == Phases.Period.STEADY) {
      byNode
          .computeIfAbsent(measure, _ -> new HashMap<>())
          .computeIfAbsent(node, _ -> histograms.at(Histograms.COARSE, measure, nodeLabel(node)))
          .recordValue(Math.max(0, millis));
    }
  }

  public synchronized long takeWorst() {
    long taken = worst;
    worst = 0;
    return taken;
  }

  public synchronized void batch(Measure measure, long epoch, long millis) {
    histograms
        .at(Histograms.FINE, measure, phases.periodOf(epoch))
        .recordValue(Math.max(0, millis));
  }

  public synchronized void addTo(Histograms total) {
    total.add(histograms);
  }
}
