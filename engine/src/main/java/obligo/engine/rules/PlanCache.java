package obligo.engine.rules;

import static java.util.Collections.synchronizedMap;

import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import obligo.engine.shapes.Shapes;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.model.Reclaimable;
import obligo.planner.Plan;
import obligo.protocol.Vocabulary;
import obligo.verdicts.VerdictStateMachine;

/**
 * Compiles each version of a cluster's rules for all the monitors of a process. The collector takes
 * a plan that none of them holds. No thread waits while another compiles a different version.
 */
public final class PlanCache {
  private final Map<Long, Reclaimable<Plan>> byVersionId = new ConcurrentHashMap<>();
  private final Map<Long, Boolean> isPreparedById = new ConcurrentHashMap<>();
  private final Map<Plan, SoftReference<Vocabulary>> vocabularies =
      synchronizedMap(new WeakHashMap<>());
  private final Map<Plan, SoftReference<Shapes>> shapes = synchronizedMap(new WeakHashMap<>());
  private Consumer<Runnable> spare = Runnable::run;
  private final long digestSecret;
  private final long pastEpochs;

  /**
   * All the processes of a cluster must give the same values, for as long as it lives.
   *
   * @param pastEpochs see {@link obligo.model.EpochOffset#pastEpochs}
   */
  public PlanCache(long digestSecret, long pastEpochs) {
    this.digestSecret = digestSecret;
    this.pastEpochs = pastEpochs;
  }

  /** Plans rules for what this engine can do. */
  public static Plan compile(RuleSet rules) {
    return Plan.of(rules);
  }

  public long digestSecret() {
    return digestSecret;
  }

  public long pastEpochs() {
    return pastEpochs;
  }

  /**
   * Has new versions compiled there, and not by the monitor that hears of them. Comes before any
   * monitor starts.
   */
  public void compileOn(Consumer<Runnable> executor) {
    spare = executor;
  }

  /** Compiles a version before a monitor needs it. */
  public void prepare(Rulebook.Version version) {
    var _ = shapesOf(of(version));
    VerdictStateMachine.prepareFor(version);
  }

  /** Sets about that, and says whether it is over. If it failed, so will the monitor that asks. */
  boolean isPrepared(Rulebook.Version version) {
    if (isPreparedById.putIfAbsent(version.id(), false) == null) {
      spare.accept(
          () -> {
            try {
              prepare(version);
            } finally {
              isPreparedById.put(version.id(), true);
            }
          });
    }
    return isPreparedById.getOrDefault(version.id(), false);
  }

  public Vocabulary vocabularyOf(Plan plan) {
    return derived(vocabularies, plan, Vocabulary::of);
  }

  public Vocabulary vocabularyOf(Rulebook.Version version) {
    return vocabularyOf(of(version));
  }

  public Shapes shapesOf(Plan plan) {
    return derived(shapes, plan, _ -> new Shapes(plan, vocabularyOf(plan)));
  }

  /** A weak map keeps the values of collected plans until it is next used, so those are soft. */
  private static <T> T derived(
      Map<Plan, SoftReference<T>> all, Plan plan, Function<Plan, T> maker) {
    SoftReference<T> kept = all.get(plan);
    T known = kept == null ? null : kept.get();
    if (known == null) {
      T made = maker.apply(plan);
      var first =
          all.merge(plan, new SoftReference<>(made), (was, now) -> was.get() == null ? now : was);
      known = Objects.requireNonNullElse(first.get(), made);
    }
    return known;
  }

  Plan of(Rulebook.Version version) {
    return byVersionId
        .computeIfAbsent(version.id(), _ -> new Reclaimable<>(() -> compile(version.ruleSet())))
        .get();
  }
}
