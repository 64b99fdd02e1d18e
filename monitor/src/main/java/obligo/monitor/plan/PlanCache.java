package obligo.monitor.plan;

import java.util.HashMap;
import java.util.Map;
import obligo.language.Rulebook;
import obligo.model.Deferred;
import obligo.verdicts.VerdictStateMachine;

/**
 * Compiles each version of one cluster's rules once, for all the monitors of a process. Plans never
 * change, so any thread may use them, and this too.
 */
public final class PlanCache {
  private final Map<Long, Deferred<Plan>> byVersionId = new HashMap<>();
  private final Map<Index.Definition, Index> indexes = new HashMap<>();
  private final Digests digests;
  private NodeSet[] singletons = {};

  /** All the processes of a cluster must have the same secret, for as long as it lives. */
  public PlanCache(long digestSecret) {
    digests = new Digests(digestSecret);
  }

  synchronized NodeSet[] singletons(int nodes) {
    if (singletons.length != nodes) {
      singletons = NodeSet.singletons(nodes);
    }
    return singletons;
  }

  Digests digests() {
    return digests;
  }

  /** Compiles a version now, for a replica that may have to take over at any moment. */
  public void prepare(Rulebook.Version version) {
    var _ = of(version).get();
  }

  synchronized Deferred<Plan> of(Rulebook.Version version) {
    return byVersionId.computeIfAbsent(version.id(), _ -> new Deferred<>(() -> plan(version)));
  }

  private Plan plan(Rulebook.Version version) {
    if (version.number() > 1) {
      VerdictStateMachine.prepareFor(version);
    }
    return new Planner(version, digests, this::index).plan();
  }

  private synchronized Index index(Index.Definition definition) {
    return indexes.computeIfAbsent(definition, _ -> new Index(indexes.size(), definition));
  }
}
