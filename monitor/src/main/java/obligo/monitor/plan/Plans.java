package obligo.monitor.plan;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import obligo.control.Proposal;
import obligo.language.Abandonments;
import obligo.language.Amendment;
import obligo.language.BasicForms;
import obligo.language.LookBacks;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Trigger;
import obligo.model.Reclaimable;
import org.jspecify.annotations.Nullable;

/**
 * The plans of a rulebook's versions. Each is compiled when it is needed: see {@link PlanCache}.
 */
public final class Plans {
  private static final int MOST_GROUPS = 1 << 14;

  /**
   * The look-back and the constants are asked for often, and must not bring back a plan that was
   * collected.
   */
  private record Compiled(
      int version, Reclaimable<Plan> plan, long lookBack, Constants constants) {}

  private final Map<NodeSet, NodeSet> groups = new HashMap<>();
  private final Consumer<Runnable> spare;
  private final PlanCache planCache;
  private final Int2ObjectMap<Compiled> byVersion = new Int2ObjectOpenHashMap<>();
  private final Set<String> globalRules = new HashSet<>();
  private final Abandonments abandonments;
  private int versionsScanned;
  private Rulebook rulebook;
  private Reclaimable<Plan> newest;

  /** Plans that are only looked at, and never run against another process. */
  public Plans(Rulebook rulebook) {
    this(rulebook, new PlanCache(0), Runnable::run);
  }

  /** Versions that it learns of later are compiled by {@code spare}, to be ready at their start. */
  public Plans(Rulebook rulebook, PlanCache planCache, Consumer<Runnable> spare) {
    this.rulebook = rulebook;
    this.planCache = planCache;
    this.spare = spare;
    newest = planning(rulebook.version());
    planCache.prepare(rulebook.versions().getLast());
    var _ = compiled(rulebook.version());
    abandonments = new Abandonments(rulebook);
  }

  /** See {@link obligo.model.EpochOffset#pastEpochs}. */
  public long pastEpochs() {
    return planCache.pastEpochs;
  }

  /** What to ask of the log for a change. This takes a while, so keep it off a monitor's thread. */
  public static Proposal propose(Rulebook.Version base, Amendment change) {
    BasicForms.require(change.next());
    var lookBacks =
        LookBacks.between(
            base, lookBacksOf(base.ruleSet()), change.next(), lookBacksOf(change.next()));
    return new Proposal(base.number(), change.bytesWith(lookBacks), lookBacks, FOREVER);
  }

  public static long[] lookBacksOf(RuleSet rules) {
    return new Plans(Rulebook.of(rules))
        .version(1).rules().stream().mapToLong(RulePlan::lookBack).toArray();
  }

  public Rulebook rulebook() {
    return rulebook;
  }

  /** Learns of the versions that the log has added. */
  public void follow(Rulebook longer) {
    if (longer.version() > rulebook.version()) {
      rulebook = longer;
      abandonments.follow(longer);
      newest = planning(longer.version());
      spare.accept(() -> planCache.prepare(longer.versions().getLast()));
    }
  }

  /** Whether asking about the newest version takes no time. What can wait for that, should. */
  public boolean areReady() {
    return newest.wasMade();
  }

  public int latestVersion() {
    return rulebook.versions().size();
  }

  public Plan inForceAt(long epoch) {
    return version(rulebook.inForceAt(epoch).number());
  }

  public Plan version(int version) {
    return compiled(version).plan.get();
  }

  /** The same, unless it would have to be compiled. */
  public @Nullable Plan versionIfAtHand(int version) {
    return planning(version).peek();
  }

  public Constants constantsOf(int version) {
    return compiled(version).constants;
  }

  /** See {@link NodeSet#singletons}. */
  public NodeSet[] singletons(int nodes) {
    return planCache.singletons(nodes);
  }

  /** An equal set, which is nearly always the same object for all of this monitor's sessions. */
  public NodeSet intern(NodeSet group) {
    if (groups.size() == MOST_GROUPS) {
      groups.clear();
    }
    return groups.computeIfAbsent(group, same -> same);
  }

  public Digests digests() {
    return planCache.digests();
  }

  /** The earliest epoch that an instance of this epoch, or of a later one, can read. */
  public long firstReadFrom(long epoch) {
    long first = epoch;
    for (int number = rulebook.inForceAt(epoch).number(); number <= latestVersion(); number++) {
      long start = rulebook.version(number).start();
      long keptFrom = rulebook.version(number).starts().keptFrom();
      first =
          Math.min(first, Math.max(keptFrom, Math.max(epoch, start) - compiled(number).lookBack));
    }
    return Math.max(0, first);
  }

  /**
   * The last epoch before a rule with no deadline is changed or removed, or else {@code FOREVER}.
   * An instance that the epochs up to this one do not decide is undecided.
   */
  public long lastChance(Plan plan, int number) {
    return plan.rules().get(number).reach().bounded()
        ? FOREVER
        : abandonments.lastEpochOf(plan.version(), number);
  }

  /** The newest version with which an operator abandoned any rule, or 0. */
  public int lastAbandoning() {
    return abandonments.newest();
  }

  public Abandonments abandonments() {
    return abandonments;
  }

  /** Whether another node may refuse to judge a subformula of this rule, though this one must. */
  public boolean isAbandonedElsewhere(Plan plan, int number) {
    return abandonments.isAbandonedElsewhere(plan.version(), number);
  }

  /** Whether a later version could leave some open instance of this plan undecided. */
  public boolean mayRetire(Plan plan) {
    int version = plan.version().number();
    return version < (plan.bounded() ? lastAbandoning() : latestVersion());
  }

  /** The names of the rules that no event triggers, in any version. */
  public Set<String> globalRules() {
    while (versionsScanned < latestVersion()) {
      rulebook.version(++versionsScanned).ruleSet().rules().stream()
          .filter(rule -> !(rule.trigger() instanceof Trigger.OnEvent))
          .forEach(rule -> globalRules.add(rule.name()));
    }
    return globalRules;
  }

  private Compiled compiled(int version) {
    Compiled compiled = byVersion.get(version);
    if (compiled == null) {
      Reclaimable<Plan> plan = planning(version);
      Plan made = plan.get();
      compiled = new Compiled(version, plan, made.lookBack(), planCache.shared(made.constants()));
      byVersion.put(version, compiled);
    }
    return compiled;
  }

  private Reclaimable<Plan> planning(int number) {
    return planCache.of(rulebook.version(number));
  }
}
