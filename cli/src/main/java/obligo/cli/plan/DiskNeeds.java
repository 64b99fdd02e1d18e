package obligo.cli.plan;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.cli.Words;
import obligo.engine.durable.rows.Durability;
import obligo.engine.rules.Plans;
import obligo.language.Trigger;
import obligo.language.Window;
import obligo.model.Epochs;
import obligo.planner.Index;
import obligo.planner.Lookup;
import obligo.planner.Query;
import obligo.planner.RulePlan;
import obligo.sources.settings.Durations;

/** What long rules keep on disk, at each replica. */
public final class DiskNeeds {
  // Measured on card holds with a uuid for a key: docs/benchmarks.md.
  private static final int INSTANCE_BYTES = 46;
  private static final int OBLIGATION_BYTES = 39;

  /** Reckoned from the layout of its row. */
  public static final int FILED_EVENT_BYTES = 30;

  private static final long LONG_EPOCHS = 2 * Durability.USUAL_AGE_EPOCHS;

  private DiskNeeds() {}

  /** Whether the rule's old instances go to the state store. */
  static boolean isStored(RulePlan rule) {
    return rule.source().trigger() instanceof Trigger.OnEvent && Durability.usuallyTakes(rule);
  }

  /** What an open instance takes at its owner and at the nodes that it asks, or 0. */
  public static long instanceBytes(RulePlan rule) {
    return isStored(rule) ? INSTANCE_BYTES + OBLIGATION_BYTES * obligationsOf(rule) : 0;
  }

  private static long obligationsOf(RulePlan rule) {
    return RuleJoin.of(rule).stream()
        .mapToLong(join -> (long) join.nodes() * join.lookups().size())
        .sum();
  }

  /** The most epochs for which an instance stays open, or {@link Epochs#FOREVER}. */
  public static long deadlineOf(RulePlan rule) {
    return Outlines.reachOf(rule).to();
  }

  /** The epochs that journals keep for these rules, or 0 if those are too few to matter. */
  public static long longLookBackOf(List<RulePlan> rules) {
    return rules.stream()
        .mapToLong(rule -> -Outlines.reachOf(rule).from())
        .filter(epochs -> epochs >= LONG_EPOCHS)
        .max()
        .orElse(0);
  }

  /** The indexes that these rules keep in the state store, each with its length in epochs. */
  public static Map<Index, Long> filedIndexesOf(List<RulePlan> rules) {
    Map<Index, Long> filed = new LinkedHashMap<>();
    for (Lookup lookup : rules.stream().flatMap(Plans::allLookups).toList()) {
      if (lookup.query() instanceof Query.Events events && -lookup.first() >= LONG_EPOCHS) {
        filed.merge(events.index(), -lookup.first(), Math::max);
      }
    }
    return filed;
  }

  static List<String> describe(RulePlan rule, long epochMillis) {
    List<String> lines = new ArrayList<>();
    Window reach = Outlines.reachOf(rule);
    if (isStored(rule)) {
      boolean hasDeadline = reach.to() < Epochs.FOREVER;
      double seconds = hasDeadline ? reach.to() * (epochMillis / 1000.0) : 86_400;
      lines.add(
          "about %d bytes for each open instance: 1,000 a second that stay open take %s %s, on each replica"
              .formatted(
                  instanceBytes(rule),
                  Words.size(1000 * seconds * instanceBytes(rule)),
                  hasDeadline ? "by their deadline" : "a day"));
    }
    long lookBack = longLookBackOf(List.of(rule));
    if (lookBack > 0) {
      String filed =
          filedIndexesOf(List.of(rule)).keySet().stream()
              .map(index -> index.type().name())
              .collect(joining(", "));
      lines.add(
          "each journal that it reads keeps its last "
              + Durations.text(lookBack * epochMillis)
              + (filed.isEmpty()
                  ? ""
                  : ", and about %d bytes more for each %s".formatted(FILED_EVENT_BYTES, filed)));
    }
    return lines;
  }
}
