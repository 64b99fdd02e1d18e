package obligo.engine.durable;

import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.longs.Long2IntArrayMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import obligo.engine.owner.AskedBatch;
import obligo.engine.rules.Plans;
import obligo.language.Abandonments;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.logic.Forecast;
import obligo.logic.Formula;
import obligo.logic.Residual;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/**
 * Judges a stored instance by its matches and the cursors, and sets its deadlines if it stays open.
 */
final class Judge {
  /** An instance is folded once it has so many matches, and then whenever they have doubled. */
  private static final int LEAST_MATCHES_TO_FOLD = 16;

  record Decision(Verdict verdict, String reason) {}

  private final int owner;
  private final Plans plans;
  private final LargeReports reports;
  private final AskedNodes nodes;
  private final Deadlines deadlines;
  private final Evaluator evaluator = new Evaluator();
  private final Facts facts;

  /** The nodes that the instance in hand waits for, each with the last epoch that it needs. */
  private final Int2LongMap awaited = new Int2LongArrayMap();

  /** By slot and node, the last value of its states, which are off at first. */
  private final Long2IntMap states = new Long2IntArrayMap();

  Judge(DurableContext context, InstanceTable instances, AskedNodes nodes, Deadlines deadlines) {
    reports = instances.reports();
    owner = context.node();
    plans = context.plans();
    this.nodes = nodes;
    this.deadlines = deadlines;
    facts = new Facts(plans.cache().pastEpochs());
  }

  /** Returns null if the instance stays open. It may then have been folded. */
  @Nullable Decision judge(StoredInstance instance) {
    if (plans.isAbandoned(instance.version, instance.id.rule())) {
      return new Decision(Verdict.UNDECIDED, Abandonments.REASON);
    }
    long epoch = instance.id.epoch();
    long lastChance = plans.lastChance(instance.version, instance.id.rule());
    gatherFacts(instance, lastChance);
    Forecast forecast = evaluator.forecast(instance.formula(), epoch, facts);
    if (forecast.isProved()) {
      return new Decision(forecast.verdict(), reasonOf(instance, forecast.verdict()));
    } else if (awaited.isEmpty() && lastChance == Epochs.FOREVER) {
      throw new IllegalStateException(
          "All is answered for " + instance.id + ", yet it has no verdict");
    } else if (awaited.isEmpty()) {
      return new Decision(Verdict.UNDECIDED, Plans.RULE_ENDED);
    }
    setDeadlines(instance, forecast.due());
    if (instance.matches.size()
        >= Math.max(LEAST_MATCHES_TO_FOLD, 2 * instance.matchesAfterFolding)) {
      fold(instance);
    }
    return null;
  }

  /** What is left to prove, unless it is about to get its verdict. This changes no row. */
  Optional<Formula> leftOf(StoredInstance instance) {
    if (plans.isAbandoned(instance.version, instance.id.rule())) {
      return Optional.empty();
    }
    long epoch = instance.id.epoch();
    gatherFacts(instance, plans.lastChance(instance.version, instance.id.rule()));
    return awaited.isEmpty() || evaluator.forecast(instance.formula(), epoch, facts).isProved()
        ? Optional.empty()
        : Optional.of(Residual.of(instance.formula(), epoch, facts).formula());
  }

  private void gatherFacts(StoredInstance instance, long lastChance) {
    instance.rule.begin(facts, instance.trigger(), owner, instance.id.epoch(), instance.index);
    awaited.clear();
    instance.rule.lookups().forEach(lookup -> addCursors(instance, lookup, lastChance));
    addMatches(instance, lastChance);
  }

  private String reasonOf(StoredInstance instance, Verdict verdict) {
    return verdict == Verdict.MET
        ? ""
        : plans
            .version(instance.version)
            .reason(instance.rule, instance.formula(), instance.id.epoch(), facts, verdict);
  }

  private void addCursors(StoredInstance instance, Lookup lookup, long lastChance) {
    List<Integer> place = instance.nodesOf(lookup, owner);
    long from = instance.from(lookup);
    long to = Math.min(instance.to(lookup), lastChance);
    long furthest = place.isEmpty() ? Epochs.FOREVER : -1;
    for (int node : place) {
      furthest = Math.max(furthest, Math.min(to, nodes.heard(node).through(instance.id)));
    }
    facts.heard(lookup.slot(), furthest);
    for (int node : place) {
      long through = Math.min(to, nodes.heard(node).through(instance.id));
      if (through < furthest) {
        facts.late(lookup.slot(), node, through);
      }
      if (from <= through && lookup.query() instanceof Query.Events) {
        nodes
            .heard(node)
            .gapsIn(from, through)
            .forEach(
                (first, last) -> facts.gap(lookup.slot(), node, first, Math.min(last, through)));
      }
      if (through < to && !instance.isSatisfied(lookup, lastChance)) {
        awaited.mergeLong(node, to, Math::max);
      }
    }
  }

  private void addMatches(StoredInstance instance, long lastChance) {
    Matches matches = instance.matches;
    states.clear();
    for (int row = 0; row < matches.size(); row++) {
      int slot = matches.obligation(row);
      if (matches.epoch(row) > lastChance) {
        continue;
      }
      if (instance.rule.lookups().get(slot).query() instanceof Query.Events query) {
        addEvents(instance, row, slot, query);
      } else {
        int value = (int) matches.value(row);
        int was = states.put(slotAndNode(matches, row), value);
        AskedBatch.copyChange(facts, slot, matches.node(row), matches.epoch(row), was, value);
      }
    }
  }

  private void addEvents(StoredInstance instance, int row, int slot, Query.Events query) {
    Matches matches = instance.matches;
    if (query.reportsEvents()) {
      Event event = query.eventOf(reports.reportOf(instance, row, query));
      facts.event(slot, matches.node(row), matches.epoch(row), (int) matches.value(row), event);
    } else {
      facts.match(slot, matches.node(row), matches.epoch(row), matches.value(row));
    }
  }

  private static long slotAndNode(Matches matches, int row) {
    return (long) matches.obligation(row) << Integer.SIZE | matches.node(row);
  }

  private void setDeadlines(StoredInstance instance, long due) {
    long[] epochs =
        awaited.keySet().intStream().anyMatch(node -> nodes.heard(node).through(instance.id) >= due)
            ? evaluator.wakeEpochs(instance.formula(), instance.id.epoch(), facts)
            : new long[] {due};
    awaited.forEach(
        (node, to) -> {
          var cursor = nodes.heard(node).cursor();
          long next =
              Arrays.stream(epochs).filter(each -> each > cursor.through()).reduce(to, Math::min);
          // One that the cursor does not include is judged when it does.
          if (next < Epochs.FOREVER && instance.id.isBefore(cursor.end())) {
            deadlines.add(node, next, instance.id);
          }
        });
  }

  private void fold(StoredInstance instance) {
    instance.residual = Residual.of(instance.formula(), instance.id.epoch(), facts);
    long[] keepFrom = instance.residual.keepFrom(facts);
    Matches all = instance.matches;
    instance.matches = new Matches();
    Long2IntMap inForce = new Long2IntArrayMap();
    for (int row = 0; row < all.size(); row++) {
      int slot = all.obligation(row);
      if (all.epoch(row) < keepFrom[slot]
          && instance.rule.lookups().get(slot).query() instanceof Query.States) {
        inForce.put(slotAndNode(all, row), row);
      }
    }
    for (int row = 0; row < all.size(); row++) {
      int slot = all.obligation(row);
      if (all.epoch(row) >= keepFrom[slot]
          || inForce.getOrDefault(slotAndNode(all, row), -1) == row
          || instance.rule.lookups().get(slot).need() == Need.ANY) {
        instance.matches.add(slot, all.node(row), all.epoch(row), all.value(row), all.report(row));
      }
    }
    instance.matchesAfterFolding = instance.matches.size();
  }
}
