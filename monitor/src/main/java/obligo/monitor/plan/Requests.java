package obligo.monitor.plan;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import obligo.monitor.logic.Awaited;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.FlatCode;
import obligo.monitor.logic.MatchSeries;
import obligo.monitor.logic.NodeAnswer;
import obligo.monitor.logic.Progression;
import obligo.monitor.logic.Reach;

/**
 * Works out what a formula must ask of each join. Windows are rounded outwards to a few lengths, so
 * that thousands of rules with their own deadlines come to a few templates each, and naming a
 * template costs a few bits.
 */
final class Requests {
  /** Longer windows are not rounded, since journals would have to keep so much more. */
  static final long LONGEST_ROUNDED = 256;

  // The shortest windows that are asked about, unless no rule reads so far.
  private static final long SHORTEST_BACK = 4;
  private static final long SHORTEST_AHEAD = 16;

  /** A higher count is rarely reached, so a limit would only make templates differ. */
  private static final int HIGHEST_LIMIT = 4;

  /**
   * A long window gets watermarks from here on, so that its residual moves on, and a stall shows.
   */
  private static final long LATEST_DUE = 32;

  private static final int MOST_TEMPLATES = 1 << 15;

  private final int version;
  private final List<? extends Query> queries;
  private final Comparator<Index> order;
  private final Progression progression = new Progression(FOREVER);

  /** For each join and index, the furthest that any rule reads. Rounding goes no further. */
  private final Map<List<Object>, AtomQuery.Use> hulls = new HashMap<>();

  private final Map<Template, Template> templates = new ConcurrentHashMap<>();

  /** Thousands of rules share a few of these, which so stay in the processor's cache. */
  private final Map<List<RulePlan.Request>, RulePlan.Request[]> requestLists = new HashMap<>();

  Requests(int version, List<AtomQuery> queries, List<Index> indexes) {
    this.version = version;
    this.queries = queries;
    this.order = Comparator.comparingInt(indexes::indexOf);
    queries.forEach(query -> hulls.merge(hullName(query), query.use(), AtomQuery.Use::merge));
  }

  /** {@code triggered} is false for a rule of {@code on epoch} or {@code on start}. */
  synchronized RulePlan compile(
      CoreFormula formula, boolean triggered, List<Subformula> subformulas) {
    Reach reach = Reach.of(formula);
    Map<Join, Template> byJoin = new LinkedHashMap<>();
    Map<Integer, RulePlan.Window> windows = new LinkedHashMap<>();
    for (Reads.Read read : Reads.of(formula)) {
      windows.merge(
          read.query(), new RulePlan.Window(read.first(), read.last()), RulePlan.Window::hull);
      if (read.query() < queries.size()) {
        AtomQuery query = (AtomQuery) queries.get(read.query());
        Template one = template(read, query, reach, triggered, /* isAlone= */ false);
        byJoin.merge(query.join(), one, (before, next) -> before.merge(next, order));
      } else {
        subformulas.stream()
            .filter(part -> part.id() == read.query())
            .forEach(part -> byJoin.put(part.join(), part.template()));
      }
    }
    int[] flat = FlatCode.of(formula);
    boolean readsOnlyAtoms = windows.keySet().stream().allMatch(query -> query < queries.size());
    return new RulePlan(
        formula,
        flat,
        flat != null && triggered && readsOnlyAtoms ? firstDue(flat, reach) : RulePlan.AT_ONCE,
        Math.max(0, -reach.first()),
        reach,
        windows.keySet().stream().mapToInt(Integer::intValue).toArray(),
        windows.values().toArray(RulePlan.Window[]::new),
        requestLists.computeIfAbsent(
            byJoin.entrySet().stream()
                .map(entry -> new RulePlan.Request(entry.getKey(), intern(entry.getValue())))
                .toList(),
            list -> list.toArray(RulePlan.Request[]::new)),
        subformulas.toArray(Subformula[]::new),
        subformulas.stream().anyMatch(Subformula::likelyDense));
  }

  /** See {@link Plan#templateOfAtom}. */
  Template ofAtom(AtomQuery atom, List<RulePlan> readers, boolean triggered) {
    return intern(
        readers.stream()
            .flatMap(
                rule ->
                    Reads.of(rule.formula()).stream()
                        .filter(read -> read.query() == atom.id())
                        .map(
                            read ->
                                template(read, atom, rule.reach(), triggered, /* isAlone= */ true)))
            .reduce((one, other) -> one.merge(other, order))
            .orElseThrow());
  }

  /** Judges an instance that no node has answered for, and sees what it waits for. */
  private long firstDue(int[] flat, Reach reach) {
    record Silence(long through, EpochSet gaps, MatchSeries series) implements NodeAnswer {}
    long anchor = Math.max(0, -reach.first());
    var silence = new Silence(anchor + reach.first() - 1, EpochSet.NONE, new MatchSeries());
    progression.begin(
        query -> {
          AtomQuery atom = (AtomQuery) queries.get(query);
          NodeSet named = atom.join().named();
          var answers =
              new NodeAnswer
                  [named == null ? 1 : Math.clamp(atom.use().mostNodes(), 1, named.size())];
          Arrays.fill(answers, silence);
          return answers;
        },
        anchor);
    if (progression.judge(flat) != CoreFormula.Truth.UNKNOWN) {
      return RulePlan.AT_ONCE;
    }
    Awaited awaited = progression.awaited();
    return plus(
        IntStream.range(0, awaited.size()).mapToLong(awaited::epoch).min().orElseThrow(), -anchor);
  }

  /** See {@link Plan#intern}. */
  Template intern(Template template) {
    Template known = templates.get(template);
    if (known == null && templates.size() < MOST_TEMPLATES) {
      known = templates.putIfAbsent(template, template);
    }
    return known == null ? template : known;
  }

  private Template template(
      Reads.Read read, AtomQuery query, Reach reach, boolean triggered, boolean isAlone) {
    AtomQuery.Use hull = requireNonNull(hulls.get(hullName(query)));
    long first =
        read.first() < 0 ? Math.max(-roundedUp(-read.first()), hull.first()) : read.first();
    long last =
        read.last() > 0
            ? Math.min(roundedUp(Math.max(read.last(), SHORTEST_AHEAD)), hull.last())
            : read.last();
    // The settler can only count matches if no tests are left for the owner.
    long fields = isAlone ? 0 : query.fields();
    boolean canCount =
        triggered
            && read.outermost()
            && fields == 0
            && !query.index().ofState()
            && !(read.first() < 0 && read.last() > 0);
    long enough = read.byNode() ? 1 : read.least();
    int limit =
        canCount && enough <= (isAlone ? Short.MAX_VALUE : HIGHEST_LIMIT) ? (int) enough : 0;
    NodeSet named = query.join().named();
    boolean atGroup = named != null && named.size() > 1;
    var selector =
        new Selector(query.index(), first, last, limit, fields, read.byNode() && atGroup);
    // A rule with no deadline may be removed in any epoch, and then needs to know of silence.
    long due = reach.bounded() ? Math.min(read.due(), read.first() + LATEST_DUE) : read.first();
    long rounded = due > 0 ? roundedDown(due) : due < 0 ? first : 0;
    return new Template(
        version,
        List.of(selector),
        Math.max(first, rounded),
        triggered && atGroup && !isAlone,
        isAlone ? query : null);
  }

  /** Few values of a due epoch are told apart, since an early watermark costs next to nothing. */
  private static long roundedDown(long epochs) {
    return epochs < SHORTEST_BACK
        ? 0
        : epochs < SHORTEST_AHEAD ? SHORTEST_BACK : Long.highestOneBit(epochs);
  }

  private static long roundedUp(long epochs) {
    return epochs > LONGEST_ROUNDED
        ? epochs
        : Math.max(SHORTEST_BACK, HashCommon.nextPowerOfTwo(epochs));
  }

  private static List<Object> hullName(AtomQuery query) {
    return List.of(query.join(), query.index());
  }
}
