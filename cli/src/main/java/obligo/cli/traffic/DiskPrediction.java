package obligo.cli.traffic;

import java.io.IOException;
import java.util.Iterator;
import obligo.cli.plan.DiskNeeds;
import obligo.cli.trace.Trace;
import obligo.engine.rules.PlanCache;
import obligo.formats.BatchBytes;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.planner.Plan;
import obligo.planner.RulePlan;

/**
 * The disk that long rules need at a sample's rates, in bytes, for one replica of every node.
 *
 * @param instances if each stays open until its deadline
 * @param instancesADay what those with no deadline add in a day, if none is settled
 * @param lookBacks the journals, and the events that are filed beside them
 */
public record DiskPrediction(double instances, double instancesADay, double lookBacks) {
  public static final DiskPrediction NONE = new DiskPrediction(0, 0, 0);

  private static final double DAY_MS = 86_400_000;

  public static DiskPrediction of(WorkloadFolder folder) throws IOException {
    RuleSet rules = folder.ruleSet();
    Plan plan = PlanCache.compile(rules);
    if (DiskNeeds.longLookBackOf(plan.rules()) == 0
        && plan.rules().stream().allMatch(rule -> DiskNeeds.instanceBytes(rule) == 0)) {
      return NONE;
    }
    var counts = new Counts(plan);
    try (var files =
        new Trace(
            folder, new Vocabulary(rules.schema(), rules.topology(), true), EpochOffset.NONE)) {
      int node = 0;
      for (Iterator<Batch> ledger : files.ledgers()) {
        counts.read(node++, ledger);
      }
    }
    return counts.prediction();
  }

  private static final class Counts {
    private final Plan plan;
    private final long[] instancesByRule;
    private final long[] eventsByType;
    private long journalBytes;
    private long firstEpoch = Epochs.FOREVER;
    private long endEpoch;

    Counts(Plan plan) {
      this.plan = plan;
      instancesByRule = new long[plan.rules().size()];
      eventsByType = new long[plan.ruleSet().schema().types().size()];
    }

    void read(int node, Iterator<Batch> ledger) {
      var codec = new BatchBytes(plan.ruleSet().schema(), plan.ruleSet().topology().nodes().size());
      var triggers = plan.triggersAt(node);
      int[] triggered = new int[instancesByRule.length];
      while (ledger.hasNext()) {
        Batch batch = ledger.next();
        firstEpoch = Math.min(firstEpoch, batch.epoch());
        endEpoch = Math.max(endEpoch, batch.next().epoch());
        journalBytes += codec.encode(batch).length;
        for (Event event : batch.events()) {
          for (int i = triggers.match(event, triggered) - 1; i >= 0; i--) {
            instancesByRule[triggered[i]]++;
          }
          if (!plan.indexesOf(event.type()).isEmpty()) {
            eventsByType[event.type()]++;
          }
        }
      }
    }

    DiskPrediction prediction() {
      double epochs = Math.max(1, endEpoch - firstEpoch);
      double instances = 0;
      double instancesADay = 0;
      for (RulePlan rule : plan.rules()) {
        double anEpoch = instancesByRule[rule.number()] / epochs * DiskNeeds.instanceBytes(rule);
        if (DiskNeeds.deadlineOf(rule) < Epochs.FOREVER) {
          instances += anEpoch * DiskNeeds.deadlineOf(rule);
        } else {
          instancesADay += anEpoch * DAY_MS / plan.ruleSet().epochMillis();
        }
      }
      double lookBacks = journalBytes / epochs * DiskNeeds.longLookBackOf(plan.rules());
      for (var filed : DiskNeeds.filedIndexesOf(plan.rules()).entrySet()) {
        lookBacks +=
            eventsByType[filed.getKey().type().id()]
                / epochs
                * DiskNeeds.FILED_EVENT_BYTES
                * filed.getValue();
      }
      return new DiskPrediction(instances, instancesADay, lookBacks);
    }
  }
}
