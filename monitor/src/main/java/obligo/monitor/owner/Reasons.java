package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import obligo.model.Epochs;
import obligo.model.Verdict;
import obligo.monitor.logic.Knowledge;
import obligo.monitor.logic.Sightings;
import obligo.monitor.logic.Term;
import obligo.monitor.logic.Witness;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Probe;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.survey.Statement;

/**
 * Says in a line what was sighted for an instance, such as "no capture; release at +4". Epochs
 * count from the instance's own, so that lines repeat and cost the log little.
 */
final class Reasons {
  static final String RETIRED = "the rule was changed or removed";
  static final String ABANDONED = "the rule was changed or removed while it was too costly";
  static final String LOST = "the triggering event was lost with a disk";
  private static final int MOST_ITEMS = 4;

  private Reasons() {}

  static Verdict verdictOf(Term.Truth truth) {
    return switch (truth) {
      case TRUE -> Verdict.MET;
      case FALSE -> Verdict.BROKEN;
      case UNKNOWN -> Verdict.UNDECIDED;
    };
  }

  static String of(Plan plan, RulePlan rule, Knowledge knowledge, long anchor, boolean undecided) {
    long first = anchor + rule.reach().first();
    long last = Epochs.plus(anchor, rule.reach().last());
    List<String> nodes = plan.version().ruleSet().topology().nodes();
    Set<String> parts = new LinkedHashSet<>();
    for (int id : rule.probes()) {
      Probe probe = plan.probes().get(id);
      Witness[] witnesses = knowledge.witnesses(id);
      List<String> found = new ArrayList<>();
      for (Witness witness : witnesses) {
        String node = nameOf(witness, nodes);
        // What a settler has trimmed looks like a gap too, so name gaps only where they matter.
        if (undecided
            && parts.size() <= MOST_ITEMS
            && witness.gaps().meets(Math.max(0, first), last)) {
          parts.add(node + " has a gap or is closed");
        }
        for (long epoch : epochs(witness.sightings(), probe, first, last)) {
          found.add(
              (witnesses.length > 1 ? node + " " : "")
                  + (epoch < anchor ? "" : "+")
                  + (epoch - anchor));
        }
      }
      parts.add(
          found.isEmpty() ? "no " + probe.name() : probe.name() + " at " + listed(found, ", "));
    }
    return listed(new ArrayList<>(parts), "; ");
  }

  private static String nameOf(Witness witness, List<String> nodes) {
    if (witness instanceof Statement statement) {
      return nodes.get(statement.node());
    }
    Source source = ((Obligation) witness).source();
    return source.isGroup() ? "a member" : nodes.get(source.node());
  }

  /** The epochs of the probe's events, or those from which its state was on. */
  private static List<Long> epochs(Sightings sightings, Probe probe, long first, long last) {
    List<Long> epochs = new ArrayList<>();
    for (int i = 0; i < sightings.size(); i++) {
      long epoch = sightings.epoch(i);
      if (probe.target() instanceof Probe.StateKey) {
        long end = i + 1 < sightings.size() ? sightings.epoch(i + 1) : FOREVER;
        if (sightings.amount(i) == Sightings.ON && end > first && epoch <= last) {
          epochs.add(Math.max(epoch, first));
        }
      } else if (sightings.probe(i) == probe.id() && epoch >= first && epoch <= last) {
        for (int times = Math.min(sightings.amount(i), MOST_ITEMS + 1); times > 0; times--) {
          epochs.add(epoch);
        }
      }
    }
    epochs.sort(null);
    return epochs;
  }

  private static String listed(List<String> items, String separator) {
    String shown = String.join(separator, items.subList(0, Math.min(items.size(), MOST_ITEMS)));
    return items.size() > MOST_ITEMS ? shown + separator + "..." : shown;
  }
}
