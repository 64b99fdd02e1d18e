package obligo.engine.rules;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.control.Proposal;
import obligo.language.Abandonments;
import obligo.language.Amendment;
import obligo.language.LookBacks;
import obligo.language.Place;
import obligo.language.Rulebook;
import obligo.language.Shortfalls;
import obligo.language.Trigger;
import obligo.migration.OldInstances;
import obligo.model.Epochs;
import obligo.model.PerNode;
import obligo.model.Topology;
import obligo.planner.Lookup;
import obligo.planner.Plan;
import obligo.planner.RulePlan;

/** The versions of the rules that one monitor knows. */
public final class Plans {
  /** Why an instance is undecided after its {@link #lastChance}. */
  public static final String RULE_ENDED = "the rule was changed or removed";

  private final PlanCache cache;
  private final BiConsumer<Rulebook.Version, Plan> listener;
  private final Abandonments abandonments;

  /** Keeps the last two from the collector. Earlier ones are held by their open instances. */
  private final Deque<Plan> newest = new ArrayDeque<>();

  private final LongArrayList lookBacks = new LongArrayList();

  /** For each version, how far back each journal is kept. */
  private final List<PerNode> keptByNode = new ArrayList<>();

  /** For each version, the name of the rule that has its longest look-back. */
  private final List<String> furthestBack = new ArrayList<>();

  private Rulebook rulebook;
  private OldInstances inherited;

  /** The listener gets the plan of each version, beginning with those of this rulebook. */
  public Plans(Rulebook rulebook, PlanCache cache, BiConsumer<Rulebook.Version, Plan> listener) {
    this.rulebook = rulebook;
    this.cache = cache;
    this.listener = listener;
    inherited = new OldInstances(rulebook);
    abandonments = new Abandonments(rulebook);
    follow(rulebook);
  }

  /** A change with its look-backs. Throws {@link obligo.model.BadInput} if it has no plan. */
  public static Proposal propose(Rulebook.Version base, Amendment change) {
    Plan before = PlanCache.compile(base.ruleSet());
    Plan after = PlanCache.compile(change.next());
    var shortfalls =
        Shortfalls.between(
            base,
            JournalReach.keptFor(before),
            rule -> JournalReach.lookBacksOf(before.rule(rule), base.ruleSet().topology()),
            change.next(),
            rule -> JournalReach.lookBacksOf(after.rule(rule), change.next().topology()));
    var both =
        LookBacks.between(base, lookBacksOf(before), change.next(), lookBacksOf(after), shortfalls);
    LookBacks logged = change.details().startsNow() ? both.withoutWaits() : both;
    return new Proposal(base.number(), change.bytesWith(logged), logged, Epochs.FOREVER);
  }

  public static long[] lookBacksOf(Plan plan) {
    return plan.rules().stream()
        .mapToLong(rule -> allLookups(rule).mapToLong(each -> -each.first()).reduce(0, Math::max))
        .toArray();
  }

  /**
   * The last epoch of a retired node that can start or decide an instance of the versions before
   * its retirement, or -1. This plans each of them, so it can take long.
   */
  public static long lastEpochNeededOf(int node, Rulebook rulebook) {
    var endings = new Abandonments(rulebook);
    long needed = -1;
    boolean isBeforeRetirement = false;
    for (int number = rulebook.version() - 1; number >= 1; number--) {
      Rulebook.Version version = rulebook.version(number);
      Topology topology = version.ruleSet().topology();
      isBeforeRetirement |= topology.members(topology.name(node)).isPresent();
      if (!isBeforeRetirement) {
        continue;
      }
      long end = rulebook.version(number + 1).start() - 1;
      for (RulePlan rule : PlanCache.compile(version.ruleSet()).rules()) {
        if (rule.source().trigger() instanceof Trigger.OnEvent on
            && rule.source().mayMean(on.place(), node)) {
          needed = Math.max(needed, end);
        }
        needed =
            allLookups(rule)
                .filter(each -> rule.source().mayMean(each.place(), node))
                .mapToLong(
                    each ->
                        each.last() == Epochs.FOREVER
                            ? endings.lastEpochOf(version, rule.number())
                            : end + each.last())
                .reduce(needed, Math::max);
      }
    }
    return needed;
  }

  /** Learns of the versions that the log has added. */
  public void follow(Rulebook longer) {
    if (longer.version() > rulebook.version()) {
      rulebook = longer;
      abandonments.follow(longer);
    }
    while (lookBacks.size() < rulebook.version()) {
      Plan plan = cache.of(rulebook.version(lookBacks.size() + 1));
      newest.add(plan);
      if (newest.size() > 2) {
        newest.remove();
      }
      long[] ofRules = lookBacksOf(plan);
      long longest = Arrays.stream(ofRules).max().orElse(0);
      int rule = LongArrayList.wrap(ofRules).indexOf(longest);
      lookBacks.add(longest);
      keptByNode.add(JournalReach.keptFor(plan));
      furthestBack.add(rule < 0 ? "" : plan.rules().get(rule).source().name());
      listener.accept(rulebook.version(lookBacks.size()), plan);
    }
  }

  /**
   * The same, but leaves a version to the spare thread for as long as the epochs before {@code
   * reached} do not need it. Returns the first epoch that must wait for one, or {@code FOREVER}.
   */
  public long followWhenCompiled(Rulebook longer, long reached) {
    while (rulebook.version() < longer.version()) {
      Rulebook.Version next = longer.version(rulebook.version() + 1);
      if (reached <= next.notice() && next.abandoned().isEmpty() && !cache.isPrepared(next)) {
        return next.notice();
      }
      follow(longer.upTo(next.number()));
    }
    return Epochs.FOREVER;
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
    return cache.of(rulebook.version(number));
  }

  /** The earliest epoch that an instance of this epoch, or of a later one, can read. */
  public long firstReadFrom(long epoch) {
    return firstReadFrom(epoch, lookBacks::getLong);
  }

  /** The same, of one node's journal. */
  public long firstReadFrom(long epoch, int node) {
    return firstReadFrom(epoch, index -> keptByNode.get(index).of(node));
  }

  private long firstReadFrom(long epoch, IntToLongFunction lookBackAtIndex) {
    long first = epoch;
    for (int number = rulebook.inForceAt(epoch).number(); number <= lookBacks.size(); number++) {
      long keptFrom = rulebook.version(number).starts().keptFrom();
      long start = Math.max(epoch, rulebook.version(number).start());
      first = Math.min(first, Math.max(keptFrom, start - lookBackAtIndex.applyAsLong(number - 1)));
    }
    return Math.max(0, first);
  }

  /** Continues a sentence with the longest look-back since an epoch, if any rule has had one. */
  public String lookBackInWords(long epoch) {
    int longest = rulebook.inForceAt(epoch).number() - 1;
    for (int later = longest + 1; later < lookBacks.size(); later++) {
      longest = lookBacks.getLong(later) >= lookBacks.getLong(longest) ? later : longest;
    }
    return lookBacks.getLong(longest) == 0
        ? ""
        : ", and rule %s, which looks back %d epochs"
            .formatted(furthestBack.get(longest), lookBacks.getLong(longest));
  }

  /**
   * The last epoch before a rule with no deadline is changed or removed, or else {@code FOREVER}.
   * An instance that the epochs up to this one do not decide is undecided.
   */
  public long lastChance(int version, int rule) {
    boolean mayEnd = version < lookBacks.size() && hasNoDeadline(version(version).rule(rule));
    return mayEnd ? abandonments.lastEpochOf(rulebook.version(version), rule) : Epochs.FOREVER;
  }

  /** As it is written, even if its plan reads nothing without end. */
  private static boolean hasNoDeadline(RulePlan rule) {
    return !rule.source().formula().hasDeadline()
        || allLookups(rule).anyMatch(each -> each.last() == Epochs.FOREVER);
  }

  /** Whether an operator has given up the instances that a node starts in this epoch. */
  public boolean isAbandoned(int version, int rule, int node, long epoch) {
    return abandonments.isAbandoned(rulebook.version(version), rule, node, epoch);
  }

  /** Whether an operator has given up any instances of this rule. At a hub, that means all. */
  public boolean isAbandoned(int version, int rule) {
    return abandonments.isAbandoned(rulebook.version(version), rule);
  }

  /** Those of its later steps too. */
  public static Stream<Lookup> allLookups(RulePlan rule) {
    return Stream.concat(rule.lookups().stream(), rule.steps().templates().stream());
  }

  /** Whether a rule asks about a group of several nodes, which hubs' routers answer. */
  public static boolean searchesAGroup(RulePlan rule) {
    return allLookups(rule)
        .anyMatch(each -> each.place() instanceof Place.Named group && group.members().size() > 1);
  }

  /** The event types that trigger some of a plan's rules. */
  public static Set<Integer> typesOf(Plan plan, BitSet rules) {
    return rules.stream()
        .mapToObj(rule -> plan.rule(rule).source().trigger())
        .filter(Trigger.OnEvent.class::isInstance)
        .map(trigger -> ((Trigger.OnEvent) trigger).type().id())
        .collect(Collectors.toUnmodifiableSet());
  }
}
