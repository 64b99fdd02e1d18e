package obligo.monitor.plan;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import obligo.language.Rulebook;
import obligo.model.Reclaimable;
import obligo.verdicts.VerdictStateMachine;
import obligo.verdicts.triggers.TriggerCache;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the versions of one cluster's rules, for all the monitors of a process. Plans never
 * change, so any thread may use them, and this too.
 *
 * <p>An old plan that nothing uses may be collected, and is compiled again on demand. Its parts are
 * compared by identity, so a version must never have two sets of them: see {@link Join#belongTo}.
 */
public final class PlanCache {
  /** The newest version, and the one that is in force until that starts. */
  private static final int KEPT = 2;

  private record Prepared(Plan plan, @Nullable TriggerCache triggers) {}

  private final Map<Long, Reclaimable<Plan>> byVersionId = new HashMap<>();

  /** Only keeps the last few from being collected, however long the process is idle. */
  private final SequencedSet<Prepared> kept = new LinkedHashSet<>();

  private final Map<Index.Definition, Index> indexes = new HashMap<>();
  private final Map<List<Plan.WideValue>, Constants> constants = new HashMap<>();
  private final Digests digests;
  final long pastEpochs;
  private NodeSet[] singletons = {};

  /** For a cluster with no past. */
  public PlanCache(long digestSecret) {
    this(digestSecret, 0);
  }

  /**
   * All the processes of a cluster must give the same values, for as long as it lives.
   *
   * @param pastEpochs see {@link obligo.model.EpochOffset#pastEpochs}
   */
  public PlanCache(long digestSecret, long pastEpochs) {
    this.pastEpochs = pastEpochs;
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

  /** Compiles the newest version now and keeps it ready, since it may be needed at any moment. */
  public void prepare(Rulebook.Version version) {
    Plan plan = of(version).get();
    keep(new Prepared(plan, version.number() > 1 ? TriggerCache.of(version.ruleSet()) : null));
  }

  private synchronized void keep(Prepared prepared) {
    kept.addLast(prepared);
    if (kept.size() > KEPT) {
      kept.removeFirst();
    }
  }

  /** Most changes leave the constants as they were, and each version's are kept for good. */
  synchronized Constants shared(Constants ofAPlan) {
    return constants.computeIfAbsent(ofAPlan.values(), _ -> ofAPlan);
  }

  synchronized Reclaimable<Plan> of(Rulebook.Version version) {
    return byVersionId.computeIfAbsent(version.id(), _ -> new Reclaimable<>(() -> plan(version)));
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
