package obligo.monitor.plan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.language.Rulebook;
import obligo.model.Deferred;
import obligo.model.Field;
import obligo.verdicts.Register;

/**
 * Compiles each version of one cluster's rules once, for all the monitors of a process. Plans never
 * change, so any thread may use them, and this too.
 */
public final class Plannings {
  private record IndexKey(int eventType, List<Field> fields) {}

  private final Map<Integer, Deferred<Plan>> byVersion = new HashMap<>();
  private final Map<IndexKey, KeyIndex> indexes = new HashMap<>();

  /** Compiles a version now, for a replica that may have to take over at any moment. */
  public void prepare(Rulebook.Version version) {
    var _ = of(version).get();
  }

  synchronized Deferred<Plan> of(Rulebook.Version version) {
    return byVersion.computeIfAbsent(version.number(), _ -> new Deferred<>(() -> plan(version)));
  }

  private Plan plan(Rulebook.Version version) {
    if (version.number() > 1) {
      Register.prepareFor(version);
    }
    return new Planner(this::index).plan(version);
  }

  private synchronized KeyIndex index(int eventType, List<Field> fields) {
    return indexes.computeIfAbsent(
        new IndexKey(eventType, fields), _ -> new KeyIndex(indexes.size(), eventType, fields));
  }
}
