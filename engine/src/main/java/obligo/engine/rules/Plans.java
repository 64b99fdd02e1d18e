package obligo.engine.rules;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import obligo.control.Proposal;
import obligo.language.Abandonments;
import obligo.language.Amendment;
import obligo.language.LookBacks;
import obligo.language.Rulebook;
import obligo.migration.OldInstances;
import obligo.model.Epochs;
import obligo.planner.Lookup;
import obligo.planner.Plan;
import obligo.planner.RulePlan;

/** The versions of the rules that one monitor knows. */
public final class Plans {
  /** Why an instance is undecided after its {@link #lastChance}. */
  public static final String RULE_ENDED = "the rule was changed or removed";

  private final PlanCache cache;
  private final Consumer<Plan> listener;
  private final Abandonments abandonments;
  private final List<Plan> plans = new ArrayList<>();
  private final LongArrayList lookBacks = new LongArrayList();
  private Rulebook rulebook;
  private OldInstances inherited;

  /** The listener gets the plan of each version, beginning with those of this rulebook. */
  public Plans(Rulebook rulebook, PlanCache cache, Consumer<Plan> listener) {
    this.rulebook = rulebook;
    this.cache = cache;
    this.listener = listener;
    inherited = new OldInstances(rulebook);
    abandonments = new Abandonments(rulebook);
    follow(rulebook);
  }

  /** A change with its look-backs. Throws {@link obligo.model.BadInput} if it has no plan. */
  public static Proposal propose(Rulebook.Version base, Amendment change) {
    long[] before = lookBacksOf(PlanCache.compile(base.ruleSet()));
    long[] after = lookBacksOf(PlanCache.compile(change.next()));
    var both = LookBacks.between(base, before, change.next(), after);
    return new Proposal(base.number(), change.bytesWith(both), both, Epochs.FOREVER);
  }

  public static long[] lookBacksOf(Plan plan) {
    return plan.rules().stream()
        .mapToLong(rule -> allLookups(rule).mapToLong(each -> -each.first()).reduce(0, Math::max))
        .toArray();
  }

  /** Learns of the versions that the log has added. */
  public void follow(Rulebook longer) {
    if (longer.version() > rulebook.version()) {
      rulebook = longer;
      abandonments.follow(longer);
    }
    while (plans.size() < rulebook.version()) {
      Plan plan = cache.of(rulebook.version(plans.size() + 1));
      plans.add(plan);
      lookBacks.add(Arrays.stream(lookBacksOf(plan)).max().orElse(0));
      listener.accept(plan);
    }
  }

  /** Takes the instances that the old core left, each of which has a plan of its own. */
  public void inherit(OldInstances instances) {
    inherited = instances;
  }

  public OldInstances inherited() {
    return inherited;
  }

  public PlanCache cache() {
    return cache;
  }

  public Rulebook rulebook() {
    return rulebook;
  }

  public Plan inForceAt(long epoch) {
    return version(rulebook.inForceAt(epoch).number());
  }

  public Plan version(int number) {
    return plans.get(number - 1);
  }

  /** The earliest epoch that an instance of this epoch, or of a later one, can read. */
  public long firstReadFrom(long epoch) {
    long first = epoch;
    for (int number = rulebook.inForceAt(epoch).number(); number <= plans.size(); number++) {
      long keptFrom = rulebook.version(number).starts().keptFrom();
      long start = Math.max(epoch, rulebook.version(number).start());
      first = Math.min(first, Math.max(keptFrom, start - lookBacks.getLong(number - 1)));
    }
    return Math.max(0, first);
  }

  /**
   * The last epoch before a rule with no deadline is changed or removed, or else {@code FOREVER}.
   * An instance that the epochs up to this one do not decide is undecided.
   */
  public long lastChance(int version, int rule) {
    boolean mayEnd =
        version < plans.size()
            && allLookups(version(version).rule(rule))
                .anyMatch(each -> each.last() == Epochs.FOREVER);
    return mayEnd ? abandonments.lastEpochOf(rulebook.version(version), rule) : Epochs.FOREVER;
  }

  /** Whether an operator has given up the open instances of this rule. */
  public boolean isAbandoned(int version, int rule) {
    return abandonments.isAbandoned(rulebook.version(version), rule);
  }

  /** Those of its later steps too. */
  public static Stream<Lookup> allLookups(RulePlan rule) {
    return Stream.concat(rule.lookups().stream(), rule.steps().templates().stream());
  }
}
