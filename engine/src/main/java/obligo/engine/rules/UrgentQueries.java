package obligo.engine.rules;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import obligo.planner.Plan;
import obligo.planner.QueryName;
import obligo.protocol.Obligations;

/** The queries of rules with several steps, whose round trips leave no time to wait for company. */
public final class UrgentQueries {
  private final Set<QueryName> names = new HashSet<>();

  public void addPlan(Plan plan) {
    plan.rules().stream()
        .filter(rule -> !rule.steps().isEmpty())
        .flatMap(rule -> Stream.concat(rule.lookups().stream(), rule.steps().templates().stream()))
        .forEach(lookup -> names.add(lookup.query().name()));
  }

  public boolean has(QueryName query) {
    return names.contains(query);
  }

  public boolean hasAnyOf(Obligations batch) {
    return !names.isEmpty()
        && batch.questions().stream().anyMatch(question -> names.contains(question.query()));
  }
}
