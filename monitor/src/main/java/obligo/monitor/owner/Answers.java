package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Knowledge;
import obligo.monitor.logic.MatchSeries;
import obligo.monitor.logic.NodeAnswer;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.StateValues;
import obligo.monitor.obligation.Status;
import obligo.monitor.plan.AtomQuery;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Subformula;
import org.jspecify.annotations.Nullable;

/**
 * Shows one group's answers to progression, as a node answer for each query. It applies the tests
 * that are not part of a key, so one obligation serves rules that differ in them. Nothing is
 * allocated in the usual case: the node answers are good only until the next group is shown.
 */
final class Answers implements Knowledge {
  /** A node answer for one node, or for several whose answers need not be told apart. */
  static final class AnswerView implements NodeAnswer {
    static final int SEVERAL = -1;

    private final MatchSeries series = new MatchSeries();
    private final NodeAnswer[] alone = {this};
    int node;
    private long through;
    private EpochSet gaps = EpochSet.NONE;

    @Override
    public long through() {
      return through;
    }

    @Override
    public EpochSet gaps() {
      return gaps;
    }

    @Override
    public MatchSeries series() {
      return series;
    }
  }

  private final GapTable gaps;
  private final DependencyIndex byJoin;
  private final List<AnswerView> pool = new ArrayList<>();
  // While a query is read node by node: the answers so far, the watermarks of the quiet nodes, and
  // by node the answers to one obligation.
  private final List<AnswerView> gathered = new ArrayList<>();
  private final LongArrayList quietThrough = new LongArrayList();
  private final LongArrayList slowest = new LongArrayList();
  private final @Nullable AnswerView[] byNode;

  // The queries that have been read, and their answers. A query's place is stale unless it is
  // there.
  private int[] placeByQuery = {};
  private int[] shownQueries = new int[8];
  private NodeAnswer[][] shownAnswers = new NodeAnswer[8][];
  private int shown;

  private int used;
  private @Nullable InstanceGroup group;
  private long firstRead;
  private long work;

  Answers(int nodes, GapTable gaps, DependencyIndex byJoin) {
    this.byNode = new AnswerView[nodes];
    this.byJoin = byJoin;
    this.gaps = gaps;
  }

  /** Turns to a group. Its matches before this epoch are left out. */
  void show(InstanceGroup next, long first) {
    shown = 0;
    used = 0;
    group = next;
    firstRead = first;
    if (placeByQuery.length < next.plan.queries()) {
      placeByQuery = new int[next.plan.queries()];
    }
  }

  /** A running count of the matches that it has read. */
  long work() {
    return work;
  }

  @Override
  @SuppressWarnings(
      "ReferenceEquality") // It is mostly there already, and to store it costs the collector's
  // barrier.
  public NodeAnswer[] nodeAnswers(int query) {
    int place = placeByQuery[query];
    if (place < shown && shownQueries[place] == query) {
      return shownAnswers[place];
    }
    InstanceGroup of = group();
    NodeAnswer[] answers;
    if (of.plan.query(query) instanceof AtomQuery atom) {
      answers = atom.countsNodes() ? nodeByNode(of, atom) : together(of, atom);
    } else {
      answers = truthOf(of, (Subformula) of.plan.query(query));
    }
    if (shown == shownQueries.length) {
      shownQueries = Arrays.copyOf(shownQueries, 2 * shown);
      shownAnswers = Arrays.copyOf(shownAnswers, 2 * shown);
    }
    if (shownAnswers[shown] != answers) {
      shownAnswers[shown] = answers;
    }
    shownQueries[shown] = query;
    placeByQuery[query] = shown++;
    return answers;
  }

  /** The epochs of which the group has all the matches of an atom, from all its nodes. */
  EpochSet answeredEpochs(AtomQuery query) {
    long first = firstRead;
    long last = byJoin.first(group(), query) == null ? -1 : FOREVER;
    for (Dependency each = byJoin.first(group(), query);
        each != null;
        each = byJoin.next(each, query)) {
      first = Math.max(first, each.obligation.keptFrom);
      last = Math.min(last, Math.min(each.answeredAtRelease, each.obligation.through()));
    }
    return EpochSet.of(first, plus(last, 1));
  }

  /** How a subformula that travelled has ended, or {@code UNCHANGED} if no answer says so. */
  Status statusOf(Subformula part) {
    for (Dependency each = byJoin.first(group(), part.join());
        each != null;
        each = byJoin.next(each)) {
      if (each.obligation.truth.isTruth()) {
        return each.obligation.truth;
      }
    }
    return Status.UNCHANGED;
  }

  private InstanceGroup group() {
    return requireNonNull(group);
  }

  /** A count of events does not care which node had them, and needs the silence of all. */
  private NodeAnswer[] together(InstanceGroup of, AtomQuery query) {
    AnswerView all = take(AnswerView.SEVERAL, FOREVER, EpochSet.NONE);
    int obligations = 0;
    for (Dependency each = byJoin.first(of, query); each != null; each = byJoin.next(each, query)) {
      OwnedObligation asked = each.obligation;
      all.node =
          ++obligations == 1 && asked.nodes().size() == 1
              ? asked.nodes().get(0)
              : AnswerView.SEVERAL;
      all.through = Math.min(all.through, asked.through());
      if (gaps.nodes().length > 0) {
        all.gaps = all.gaps.union(gaps.unknownEvents(asked.nodes()));
      }
      addEvents(of, query, asked, all);
    }
    if (obligations == 0) {
      all.through = -1; // Only evidence asks about a join that its group no longer reads.
    }
    return all.alone;
  }

  /**
   * A node with no matches and no gaps can only matter by being slow. A literal counts up to some n
   * nodes, so the n slowest of those stand for them all.
   */
  private NodeAnswer[] nodeByNode(InstanceGroup of, AtomQuery query) {
    Dependency only = byJoin.first(of, query);
    if (only != null && only.obligation.nodes().size() == 1 && byJoin.next(only, query) == null) {
      return atOneNode(of, query, only.obligation);
    }
    gathered.clear();
    quietThrough.clear();
    for (Dependency each = byJoin.first(of, query); each != null; each = byJoin.next(each, query)) {
      gather(of, query, each.obligation);
    }
    if (quietThrough.size() > 1) {
      quietThrough.unstableSort(null);
    }
    for (int i = 0; i < Math.min(quietThrough.size(), query.mostNodes()); i++) {
      gathered.add(take(AnswerView.SEVERAL, quietThrough.getLong(i), EpochSet.NONE));
    }
    work += gathered.size();
    if (gathered.size() > 1) {
      return gathered.toArray(new NodeAnswer[0]);
    }
    return (gathered.isEmpty() ? take(AnswerView.SEVERAL, -1, EpochSet.NONE) : gathered.getFirst())
        .alone;
  }

  private NodeAnswer[] atOneNode(InstanceGroup of, AtomQuery query, OwnedObligation asked) {
    int node = asked.nodes().get(0);
    AnswerView answer = take(node, asked.through(node), gaps.of(node).unknownEvents());
    if (query.index().ofState()) {
      addStates(query, asked, answer);
      fillInDefaults(query, asked, answer);
    } else {
      addEvents(of, query, asked, answer);
    }
    work++;
    return answer.alone;
  }

  private void gather(InstanceGroup of, AtomQuery query, OwnedObligation asked) {
    NodeSet nodes = asked.nodes();
    int first = gathered.size();
    if (nodes.size() == 1) {
      viewOf(asked, nodes.get(0));
    } else if (gaps.hasPast() && query.index().ofState()) {
      nodes.stream().forEach(node -> viewOf(asked, node));
    } else {
      for (int node : gaps.nodes()) {
        if (nodes.contains(node)) {
          viewOf(asked, node);
        }
      }
    }
    if (query.index().ofState()) {
      addStates(query, asked, null);
      for (int i = first; i < gathered.size(); i++) {
        fillInDefaults(query, asked, gathered.get(i));
      }
    } else {
      addEvents(of, query, asked, null);
    }
    if (gathered.size() - first < nodes.size()) {
      addQuietNodes(asked, first, Math.min(query.mostNodes(), nodes.size()));
    }
    for (int i = first; i < gathered.size(); i++) {
      byNode[gathered.get(i).node] = null;
    }
  }

  /** The slowest of an obligation's nodes, less those that are gathered from {@code first} on. */
  private void addQuietNodes(OwnedObligation asked, int first, long mostNodes) {
    asked.listSlowest(mostNodes + gathered.size() - first, slowest);
    for (int i = first; i < gathered.size(); i++) {
      slowest.rem(gathered.get(i).through);
    }
    quietThrough.addAll(slowest);
  }

  /** See {@link Subformula} for how a truth is given. */
  private NodeAnswer[] truthOf(InstanceGroup of, Subformula part) {
    AnswerView answer = take(AnswerView.SEVERAL, -1, EpochSet.NONE);
    Status truth = statusOf(part);
    if (truth.isTruth()) {
      answer.through = FOREVER;
      answer.gaps = truth == Status.TRUE || truth == Status.FALSE ? EpochSet.NONE : EpochSet.ALL;
      if (truth == Status.TRUE) {
        answer.series.addEvents(of.anchor, part.id(), 1);
      }
    }
    return answer.alone;
  }

  /** Adds each match that passes the query's tests to one node answer, or else to its node's. */
  private void addEvents(
      InstanceGroup of, AtomQuery query, OwnedObligation asked, @Nullable AnswerView all) {
    Matches matches = asked.matches;
    if (matches == null) {
      return;
    }
    int slot = asked.template().slotOf(query.index());
    long first = Math.max(firstRead, of.anchor + query.first());
    long last = plus(of.anchor + of.span(), query.last());
    boolean isTested = asked.template().atom() != null;
    work += matches.size();
    for (int i = 0; i < matches.size(); i++) {
      long epoch = matches.epoch(i);
      if (matches.slot(i) == slot
          && epoch >= first
          && epoch <= last
          && (isTested || query.accepts(matches.rows(), matches.rowAt(i), of.bindings))) {
        AnswerView nodeAnswer = all != null ? all : viewOf(asked, nodeOf(asked, i));
        nodeAnswer.series.addEvents(epoch, query.id(), matches.amount(i));
      }
    }
  }

  /** Adds each change of the query's state to one node answer, or else to its node's. */
  private void addStates(AtomQuery query, OwnedObligation asked, @Nullable AnswerView all) {
    Matches matches = asked.matches;
    int slot = matches == null ? -1 : asked.template().slotOf(query.index());
    for (int i = 0; matches != null && i < matches.size(); i++, work++) {
      if (matches.slot(i) == slot) {
        AnswerView nodeAnswer = all != null ? all : viewOf(asked, nodeOf(asked, i));
        StateValues.gather(nodeAnswer.series, matches.epoch(i), query.id(), matches.amount(i));
      }
    }
  }

  /** Earlier epochs have left the node's journal, and so look like a gap. */
  long firstReadable(int node) {
    return node == AnswerView.SEVERAL ? 0 : gaps.of(node).firstReadable();
  }

  private void fillInDefaults(AtomQuery query, OwnedObligation asked, AnswerView answer) {
    StateValues.fillInDefaults(
        answer.series,
        query.id(),
        gaps.of(answer.node).unknownStates(gaps.hasPast()),
        asked.keptFrom);
  }

  private static int nodeOf(OwnedObligation asked, int match) {
    return asked.nodes().size() == 1
        ? asked.nodes().get(0)
        : requireNonNull(asked.matches).node(match);
  }

  private AnswerView viewOf(OwnedObligation asked, int node) {
    AnswerView known = byNode[node];
    if (known == null) {
      known = take(node, asked.through(node), gaps.of(node).unknownEvents());
      byNode[node] = known;
      gathered.add(known);
    }
    return known;
  }

  @SuppressWarnings("ReferenceEquality") // As in nodeAnswers.
  private AnswerView take(int node, long through, EpochSet unknown) {
    if (used == pool.size()) {
      pool.add(new AnswerView());
    }
    AnswerView view = pool.get(used++);
    view.node = node;
    view.through = through;
    if (view.gaps != unknown) {
      view.gaps = unknown;
    }
    view.series.clear();
    return view;
  }
}
