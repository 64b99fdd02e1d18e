package obligo.engine.durable.owner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.Weight;
import obligo.engine.explain.Recollection;
import obligo.engine.owner.Waits;
import obligo.logic.Residual;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.planner.Lookup;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import obligo.protocol.Lasting;
import obligo.protocol.Matches;
import obligo.verdicts.FailureWindow;
import obligo.verdicts.VerdictProducer;
import obligo.verdicts.pending.Doubts;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.shelf.ShelfKey;
import obligo.verdicts.shelf.ShelvedSet;
import org.jspecify.annotations.Nullable;

/** Judges the stored instances that have news, and gives them their verdicts. */
public final class DurableOwner {
  /** A status reads about so many rows, however many wait. */
  private static final int MOST_COUNTED = 2048;

  private static final int LEAST_COUNTED_OF_A_NODE = 16;

  /** While answers are late, a rule is named as costly if they wake so many of its rows at once. */
  private static final int COSTLY_ROWS = 1024;

  /** What one row lacks. */
  private static final class Arrival {
    /** By the news that they came in. Each match names its slot's stored number. */
    final List<Told> matches = new ArrayList<>(1);

    boolean isNewlyIncluded;

    /** Whether some came before their cursor included it. */
    boolean isAheadOfItsCursor;

    /** Whether a deadline or one of its steps calls for a judgement. */
    boolean isDue;
  }

  /** One row's matches in one news, and how far it had been answered before that. */
  private record Told(Matches matches, Frontier heard) {}

  private final DurableContext context;
  private final PendingInstances pending;
  private final ShelvedSet shelved;
  private final InstanceTable instances;
  private final AskedSources sources;
  private final Deadlines deadlines;
  private final Judge judge;
  private final Review review;
  private final StoredSteps steps;
  private final FailureWindow failures;
  private final Map<InstanceId, Residual> residualsInTheHeap = new HashMap<>();

  /** By the name of a rule, how many instances the latest news has woken, and the news before. */
  private Map<String, Integer> woken = new HashMap<>();

  private Map<String, Integer> wokenBefore = Map.of();
  private @Nullable AskedSource lastHeard;
  private long ownFailures;
  private int longestJudgement;

  /**
   * What a cursor has moved over and the rows still lack. Until these are done, no other instance
   * may be judged and nothing may be cut. Steps come first, so that an instance is judged with all
   * of its own.
   */
  private final NavigableMap<InstanceId, Arrival> arriving =
      new TreeMap<>(
          Comparator.comparing((InstanceId id) -> !StepOrder.isStep(id))
              .thenComparing(Comparator.naturalOrder()));

  public DurableOwner(
      DurableContext context,
      VerdictProducer producer,
      InstanceTable instances,
      AskedSources sources,
      StepOrder order,
      FailureWindow failures) {
    this.failures = failures;
    this.context = context;
    pending = producer.pending();
    shelved = producer.shelved();
    this.instances = instances;
    this.sources = sources;
    deadlines = new Deadlines(context.tables());
    steps = new StoredSteps(context, instances, sources, order);
    judge =
        new Judge(context, pending, shelved.lostVerdicts(), instances, sources, steps, deadlines);
    review = new Review(context.tables(), instances);
  }

  /** Whether the rows have all that the cursors say. */
  public boolean isConsistent() {
    return arriving.isEmpty();
  }

  /** A running count of its verdicts other than met. */
  public long failures() {
    return ownFailures;
  }

  /** The most work that one instance has taken since the last call. */
  public int takeLongestJudgement() {
    int longest = longestJudgement;
    longestJudgement = 0;
    return longest;
  }

  public boolean hasNews() {
    for (AskedSource asked : sources.active()) {
      if (asked.hasNews()) {
        return true;
      }
    }
    return !isConsistent();
  }

  /** What is left of the instances that have been folded on another path. */
  public Map<InstanceId, Residual> residualsInTheHeap() {
    return residualsInTheHeap;
  }

  /** Takes an open instance, for which it has had no answer. Returns the work done. */
  int adopt(InstanceId id, Event trigger, int index, int delay) {
    StoredInstance instance = instances.create(id, trigger, index);
    instance.delay = delay;
    context
        .plans()
        .inherited()
        .remainderOf(id.epoch(), index, instance.rule)
        .ifPresent(rest -> instance.residual = new Residual(rest.formula(), instance.anchor()));
    instance.residual = residualsInTheHeap.getOrDefault(id, instance.residual);
    sources.introduce(instance);
    instance.isChanged = true;
    return judge(instance);
  }

  /** Empty too while news is being put into the rows. */
  public Optional<Recollection.Row> recall(String rule, long epoch, int index) {
    return isConsistent()
        ? new Recall(context, instances, sources, judge).rowOf(rule, epoch, index)
        : Optional.empty();
  }

  public void write() {
    deadlines.write();
    review.write();
  }

  /**
   * Does up to about so much work on each of answers, deadlines and the review. Returns how much.
   */
  public int step(int budget, long nowMs) {
    review.noteVersion(context.plans().rulebook().version());
    int work = takeNews(budget);
    if (!isConsistent()) {
      return work;
    }
    work += sources.waiting().sweep(budget);
    sources.waiting().takeDue(nowMs).forEach(steps.forerunners()::wake);
    int left = budget;
    for (InstanceId id; left > 0 && (id = steps.forerunners().takeWoken()) != null; ) {
      left -= judge(instances.get(id));
    }
    for (AskedSource asked : sources.active()) {
      if (left > 0) {
        left -= judgeDue(deadlines.take(asked, left), instances::get, budget);
      }
    }
    List<StoredInstance> reviewed = review.take(budget, nowMs);
    if (reviewed.isEmpty()) {
      return work + budget - left;
    }
    Map<InstanceId, StoredInstance> byId = new LinkedHashMap<>();
    reviewed.stream().filter(row -> row.step == null).forEach(row -> byId.put(row.id, row));
    return work
        + budget
        - left
        + Math.max(reviewed.size(), judgeDue(byId.keySet(), byId::get, budget));
  }

  /** When it next has instances to judge that no news calls for. */
  public long reviewAtMs() {
    return Math.min(review.dueMs(), sources.waiting().dueMs());
  }

  /** Nothing will call for them again, so those that it has no time for come before a cut. */
  private int judgeDue(
      Collection<InstanceId> due, Function<InstanceId, @Nullable StoredInstance> rows, int budget) {
    int work = 0;
    for (InstanceId id : new LinkedHashSet<>(due)) {
      if (work < budget) {
        work += judge(rows.apply(id));
      } else {
        arrivingFor(id).isDue = true;
      }
    }
    return Math.max(work, Math.min(due.size(), budget));
  }

  /** Asks about the steps that judging has added, and for the silence that its deadlines need. */
  public void askAboutWhatIsNew() {
    steps.forerunners().ask();
    if (isConsistent()) {
      sources.active().forEach(deadlines::tell);
    }
  }

  /** Counts instances before this one that wait for a node which is behind an epoch. */
  public void countWaits(long epoch, InstanceId end, Waits waits) {
    for (InstanceId id : sources.waiting().instances()) {
      waits.addCostly(context.plans().inForceAt(id.epoch()).rule(id.rule()).source().name(), 1);
    }
    int left = MOST_COUNTED;
    for (AskedSource asked : sources.all()) {
      if (asked.heard().cursor().through().least() < epoch) {
        int limit = Math.max(LEAST_COUNTED_OF_A_NODE, left / 2);
        List<InstanceId> peeked = deadlines.peek(asked, epoch, limit);
        Set<InstanceId> due = new TreeSet<>(peeked);
        InstanceTable.Page unasked = instances.scan(asked.heard().cursor().end(), end, limit);
        unasked.rows().forEach(each -> due.add(each.instance()));
        due.stream()
            .filter(id -> id.isBefore(end) && mayBeOpen(id))
            .forEach(id -> countWait(id, asked, epoch, waits));
        left -= due.size();
        if (peeked.size() >= limit || !unasked.isLast()) {
          Arrays.stream(asked.nodes()).forEach(waits::noteUncounted);
        }
      }
    }
    if (lastHeard != null
        && (lastHeard.isBehind(epoch)
            || (hasNews() && lastHeard.heard().cursor().through().most() < epoch))
        && epoch < Epochs.FOREVER) {
      wokenBefore.entrySet().stream()
          .filter(each -> each.getValue() >= COSTLY_ROWS)
          .forEach(each -> waits.addCostly(each.getKey(), each.getValue()));
    }
  }

  /** A row outlives its instance if another path has judged that first. */
  private boolean mayBeOpen(InstanceId id) {
    return pendingWith(id) != null || shelved.mayHave(shelfKeyOf(id));
  }

  /** Whether it is this owner that has yet to take a node's news, or to put that into the rows. */
  private boolean isBehindOn(AskedSource asked, int node) {
    Frontier heard = asked.heard().cursor().through();
    return asked.hasNewsOf(node)
        || (!isConsistent() && asked.equals(lastHeard) && heard.at(node) == heard.most());
  }

  private void countWait(InstanceId id, AskedSource asked, long epoch, Waits waits) {
    StoredInstance instance = sources.waiting().spilled().has(id) ? null : instances.get(id);
    if (instance == null || sources.waiting().hasHorizon(instance)) {
      return;
    }
    List<StoredInstance> rows = new ArrayList<>(steps.of(instance).values());
    rows.add(instance);
    Map<Integer, Long> late = new TreeMap<>();
    for (StoredInstance row : rows) {
      for (Lookup lookup : row.lookups()) {
        List<AskedSource> place = sources.of(row, lookup);
        if (row.to(lookup) <= epoch
            && !row.isSatisfied(lookup, epoch)
            && place.contains(asked)
            && asked.offsetOfNodes() == 0) {
          Frontier through = AskedSources.through(place, asked, row.id);
          Arrays.stream(asked.nodes())
              .filter(node -> through.at(node) < row.to(lookup))
              .forEach(node -> late.put(node, through.at(node)));
        }
      }
    }
    if (late.keySet().removeIf(node -> isBehindOn(asked, node))) {
      waits.addCostly(instance.rule.source().name(), 1);
    }
    late.forEach((node, through) -> waits.add(node, through, instance.rule.source().name(), 1));
  }

  /**
   * All of a node's news is taken together, which its credit bounds. So an owner that falls behind
   * on a hot key judges each instance once for many epochs, and catches up.
   */
  private int takeNews(int budget) {
    if (!isConsistent()) {
      return applyArriving(budget); // More news must wait, or there might never be a cut.
    }
    int work = 0;
    for (AskedSource asked : sources.inTurnAfter(lastHeard == null ? -1 : lastHeard.number())) {
      if (work < budget) {
        for (Lasting.News news; (news = asked.nextNews()) != null; work++) {
          open(asked, news);
        }
        work += applyArriving(budget - work);
      }
    }
    return work;
  }

  private void open(AskedSource asked, Lasting.News news) {
    if (isConsistent() && !woken.isEmpty()) {
      wokenBefore = woken;
      woken = new HashMap<>();
    }
    lastHeard = asked;
    Matches matches = news.answers().matches();
    Map<InstanceId, Matches> byRow = new HashMap<>();
    for (int row = 0; row < matches.size(); row++) {
      Lasting.Tag tag = news.tags().get(matches.obligation(row));
      int node = asked.nodes().length == 1 ? asked.nodes()[0] : matches.node(row);
      long witness = news.witnesses().getLong(matches.obligation(row));
      // A row that an earlier session stored may begin before what has been heard since.
      boolean isNew = matches.epoch(row) > asked.heard().through(tag.instance()).at(node);
      boolean isWanted = sources.mayAsk(tag.instance(), asked);
      if (isWanted) {
        if (isNew && asked.nodes().length > 1 && matches.epoch(row) > news.through().at(node)) {
          // It may count only once this keeper is further than the other.
          deadlines.add(asked, node, matches.epoch(row), tag.instance());
        }
        Matches ofRow = byRow.computeIfAbsent(tag.instance(), _ -> new Matches());
        ofRow.add(
            tag.slot(),
            node + asked.offsetOfNodes(),
            matches.epoch(row),
            matches.value(row),
            matches.report(row));
        ofRow.setWitness(ofRow.size() - 1, witness);
      }
      if (!(isNew && isWanted) && witness != Matches.NO_WITNESS) {
        asked.noteMistake(); // Nothing will verify it.
      }
    }
    byRow.forEach(
        (id, found) -> {
          Arrival arrival = arrivingFor(id);
          arrival.matches.add(new Told(found, asked.heard().through(id)));
          arrival.isAheadOfItsCursor |= !id.isBefore(asked.heard().cursor().end());
        });
    Frontier told = asked.heard().cursor().through();
    List<Lasting.Tag> included = asked.follow(news);
    included.forEach(tag -> arrivingFor(tag.instance()).isNewlyIncluded = true);
    for (Gap gap : news.answers().gaps()) {
      boolean isNew =
          included.isEmpty()
              ? asked.heard().add(gap)
              : asked.heard().add(gap, included.getFirst().instance(), told);
      if (isNew && sources.mayHastenAVerdict(gap)) {
        review.request();
      }
    }
  }

  private Arrival arrivingFor(InstanceId id) {
    return arriving.computeIfAbsent(id, _ -> new Arrival());
  }

  /** Gives some rows what they lack, and returns the work done. */
  public int applyArriving(int budget) {
    int work = 0;
    for (; work < budget && !arriving.isEmpty(); work++) {
      var next = arriving.pollFirstEntry();
      StoredInstance instance =
          spillsAllOf(next.getKey(), next.getValue()) ? null : instances.get(next.getKey());
      work += context.tables().takeRowsWaited();
      if (instance == null) {
        continue;
      }
      add(next.getValue(), instance);
      if (sources.waiting().hasHorizon(instance)
          && !instance.isChanged
          && !next.getValue().isDue
          && !next.getValue().isNewlyIncluded) {
        work += instance.matches.size() / Weight.WORK_A_ROW; // All its news waits.
      } else if (instance.step == null) {
        woken.merge(instance.rule.source().name(), 1, Integer::sum);
        work += judge(instance) - 1;
      } else {
        if (instance.isChanged) {
          instances.put(instance);
        }
        arrivingFor(instance.instance()).isDue = true;
      }
    }
    return work;
  }

  /** Whether an instance that has outgrown the heap need not even be read for its news. */
  private boolean spillsAllOf(InstanceId id, Arrival arrival) {
    SpilledMatches spilled = sources.waiting().spilled();
    StoredInstance head = spilled.headOf(id);
    if (head == null) {
      return false;
    }
    arrival.matches.replaceAll(
        told ->
            new Told(spilled.keepWhatFollows(head, told.matches(), told.heard()), told.heard()));
    arrival.matches.removeIf(told -> told.matches().size() == 0);
    return arrival.matches.isEmpty() && !arrival.isDue && !arrival.isNewlyIncluded;
  }

  private void add(Arrival arrival, StoredInstance instance) {
    instance.hasOnlyNewEpochs = !arrival.isNewlyIncluded && !arrival.isAheadOfItsCursor;
    var filter = new RepeatFilter(instances, sources, instance);
    SpilledMatches spilled = sources.waiting().spilled();
    for (Told told : arrival.matches) {
      filter.add(spilled.keepWhatDoesNotFit(instance, told.matches(), told.heard()), told.heard());
    }
    arrival.matches.clear(); // The judgement may need their heap.
    instance.noteTotals();
  }

  /** Judges a row's instance, unless that has gone. Returns the work done. */
  private int judge(@Nullable StoredInstance row) {
    StoredInstance instance = row == null || row.step == null ? row : instances.get(row.instance());
    Judge.Decision decision = instance == null ? null : judge.judge(instance);
    if (instance != null && decision != null) {
      decide(instance.id, unlessDoubted(instance, decision));
    }
    int work = instance == null ? 1 : judge.finish();
    longestJudgement = Math.max(longestJudgement, work);
    return work + context.tables().takeRowsWaited();
  }

  /** A shelved instance's verdict does not pass through the pending set, which would do this. */
  private Judge.Decision unlessDoubted(StoredInstance row, Judge.Decision decision) {
    Event trigger = decision.evidence().trigger();
    return decision.verdict() != Verdict.UNDECIDED
            && pending
                .doubts()
                .includes(
                    row.id.epoch(), row.id.rule(), trigger, decision.verdict(), decision.basis())
        ? new Judge.Decision(Verdict.UNDECIDED, decision.evidence().withReason(Doubts.REASON))
        : decision;
  }

  /** Ends an instance that has no row, and so cannot show that it had no verdict before a loss. */
  void giveUp(InstanceId id, String reason) {
    decide(
        id,
        shelved.lostVerdicts().mayInclude(id.epoch())
            ? Judge.Decision.RETRACTION
            : new Judge.Decision(Verdict.UNDECIDED, new Evidence(null, reason)));
  }

  /** Another path, or an earlier monitor, may have been first. */
  private void decide(InstanceId id, Judge.Decision decision) {
    if (pending.logsEvidenceOf(decision.verdict())) {
      failures.add();
      ownFailures++;
    }
    Evidence evidence = decision.evidence();
    EpochInstances open = pendingWith(id);
    if (open != null) {
      int slot = open.slotOf(id.entry(), id.rule());
      pending.decide(open, id.entry(), slot, decision.verdict(), evidence, decision.basis());
    } else {
      shelved.decide(shelfKeyOf(id), decision.verdict(), evidence);
    }
  }

  /** The instances of its epoch in the pending set, if it is open there. */
  private @Nullable EpochInstances pendingWith(InstanceId id) {
    EpochInstances open = pending.epochInstances(id.epoch());
    int slot = open == null ? -1 : open.slotOf(id.entry(), id.rule());
    return open != null && slot >= 0 && open.isOpen(id.entry(), slot) ? open : null;
  }

  private static ShelfKey shelfKeyOf(InstanceId id) {
    return new ShelfKey(id.epoch(), id.entry(), id.rule());
  }
}
