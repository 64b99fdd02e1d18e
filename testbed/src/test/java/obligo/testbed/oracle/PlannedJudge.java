package obligo.testbed.oracle;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Place;
import obligo.language.State;
import obligo.language.Truth;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.logic.Forecast;
import obligo.logic.Formula;
import obligo.logic.LateNodes;
import obligo.logic.Occurrence;
import obligo.logic.Residual;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.planner.Lookup;
import obligo.planner.Plan;
import obligo.planner.Query;
import obligo.planner.ResidualCodec;
import obligo.planner.RulePlan;
import obligo.planner.Values;

/**
 * Judges one instance with the planner and the logic, but with no monitors: it answers the lookups
 * straight from the trace, an epoch at a time. All nodes close after the trace's last epoch. A node
 * may lag, by so many ticks.
 */
final class PlannedJudge {
  private final Trace trace;
  private final int[] lags;
  private final Occurrence trigger;
  private final Facts facts = new Facts();

  private RulePlan rule;
  private Formula formula;

  private PlannedJudge(Trace trace, int[] lags, RulePlan rule, Occurrence trigger) {
    this.trace = trace;
    this.lags = lags;
    this.rule = rule;
    this.trigger = trigger;
    formula = rule.formula();

    rule.begin(facts, trigger.event(), trigger.node(), trigger.epoch(), trigger.position());
  }

  /** The verdict, and the first epoch that proves it. It folds after every so many epochs. */
  static Oracle.Ruling rule(Plan plan, Trace trace, Instance instance, int foldEvery) {
    return rule(plan, trace, instance, foldEvery, new int[trace.nodes()]);
  }

  static Oracle.Ruling rule(Plan plan, Trace trace, Instance instance, int foldEvery, int[] lags) {
    Event event =
        instance.triggered()
            ? trace.at(instance.node(), instance.epoch()).events().get(instance.index())
            : null;
    var trigger = new Occurrence(event, instance.node(), instance.epoch(), instance.index());
    var judge = new PlannedJudge(trace, lags, plan.rule(instance.rule()), trigger);
    int mostLag = Arrays.stream(lags).max().orElseThrow();
    Forecast last = null;
    long[] wakes = {};
    for (long tick = 0; tick <= trace.length() + mostLag; tick++) {
      int known = judge.facts.size();
      judge.hear(tick);
      if (tick < instance.epoch()) {
        continue;
      }
      Forecast forecast = judge.forecast();
      if (last != null && judge.facts.size() == known && !judge.anyReaches(tick, trace.length())) {

        if (mostLag == 0) {
          requireKept(last, forecast, tick);
        } else if (forecast.isProved() && !judge.anyReaches(tick, wakes)) {
          throw new AssertionError("it slept through tick " + tick + ": " + Arrays.toString(wakes));
        }
      }
      if (forecast.isProved()) {
        var _ =
            plan.reason(
                judge.rule, judge.formula, instance.epoch(), judge.facts, forecast.verdict());
        return new Oracle.Ruling(forecast.verdict(), tick);
      }
      if (tick % foldEvery == foldEvery - 1) {
        judge.fold();
      }
      last = forecast;
      wakes =
          mostLag == 0
              ? wakes
              : new Evaluator().wakeEpochs(judge.formula, instance.epoch(), judge.facts);
    }
    throw new AssertionError("it has no verdict, though all nodes have closed");
  }

  private static void requireKept(Forecast before, Forecast after, long epoch) {
    if (!after.equals(
        before.due() <= epoch ? new Forecast(before.verdict(), Forecast.PROVED) : before)) {
      throw new AssertionError(
          "silence in epoch " + epoch + " turned " + before + " into " + after);
    }
  }

  private boolean anyReaches(long tick, long... epochs) {
    return IntStream.of(lags).anyMatch(lag -> Arrays.binarySearch(epochs, tick - lag) >= 0);
  }

  private long through(int node, long tick) {
    return tick - lags[node] >= trace.length() ? Epochs.FOREVER : tick - lags[node];
  }

  private Forecast forecast() {
    return new Evaluator().forecast(formula, trigger.epoch(), facts);
  }

  private void fold() {
    ByteWriter stored = new ByteWriter();
    ResidualCodec.write(Residual.of(formula, trigger.epoch(), facts), rule, stored);
    Residual residual = ResidualCodec.read(new ByteReader(stored.toByteArray()), rule);
    residual.trim(facts);
    formula = residual.formula();
  }

  private void hear(long tick) {
    rule.lookups().forEach(lookup -> answer(lookup, tick));
    for (int slot = rule.lookups().size(); ; slot++) {
      rule = rule.following(facts);
      if (slot == rule.lookups().size()) {
        return;
      }
      for (long past = 0; past <= tick; past++) {
        answer(rule.lookups().get(slot), past);
      }
    }
  }

  private void answer(Lookup lookup, long tick) {
    List<Integer> members = members(lookup.place());
    long furthest = members.stream().mapToLong(node -> through(node, tick)).max().orElseThrow();
    facts.heard(
        lookup.slot(),
        furthest,
        LateNodes.of(members.stream().map(node -> new LateNodes.Late(node, through(node, tick)))));

    for (int node : lookup.isWorthAsking(trigger.event()) ? members : List.<Integer>of()) {
      long epoch = tick - lags[node];
      if (epoch >= 0 && epoch <= trace.length()) {
        answer(lookup, node, epoch, through(node, tick));
      }
    }
  }

  private Values argumentsOf(Lookup lookup) {
    return lookup.arguments(trigger.event(), trigger.node(), trigger.epoch(), trigger.position());
  }

  private void answer(Lookup lookup, int node, long epoch, long through) {
    var builder = new Values.Builder();
    lookup.key(trigger.event(), builder);
    Values key = builder.build();
    boolean read =
        through >= trigger.epoch() + lookup.first() && epoch <= trigger.epoch() + lookup.last();
    if (read && lookup.query() instanceof Query.Events query) {
      answerEvents(lookup.slot(), query, key, argumentsOf(lookup), node, epoch);
      if (!trace.at(node, epoch).complete()) {
        facts.gap(lookup.slot(), node, epoch, through);
      }
    } else if (lookup.query() instanceof Query.States query) {
      Truth was = stateAt(query.state(), key, node, epoch - 1);
      Truth is = stateAt(query.state(), key, node, epoch);
      if (was != is) {
        facts.state(
            lookup.slot(),
            node,
            epoch,
            Boolean.compare(is == Truth.TRUE, was == Truth.TRUE),
            Boolean.compare(is == Truth.UNKNOWN, was == Truth.UNKNOWN));
      }
    }
  }

  private List<Integer> members(Place place) {
    return switch (place) {
      case Place.Named named -> named.members();
      case Place.Here _ -> List.of(trigger.node());
      case Place.Addressed(var field) ->
          List.of((int) requireNonNull(trigger.event()).words()[field.slot()]);
      case Place.OfBound _ -> throw new AssertionError("a lookup's place is still open");
    };
  }

  private void answerEvents(
      int slot, Query.Events query, Values key, Values arguments, int node, long epoch) {
    List<Event> events = trace.at(node, epoch).events();
    var builder = new Values.Builder();
    for (int index = 0; index < events.size(); index++) {
      Event event = events.get(index);
      if (event.type() == query.index().type().id()
          && query.index().key(event, builder)
          && builder.build().equals(key)
          && query.matches(event, node, epoch, index, arguments)) {
        if (query.reportsEvents()) {
          facts.event(slot, node, epoch, index, query.eventOf(query.report(event)));
        } else {
          facts.match(slot, node, epoch, 1);
        }
      }
    }
  }

  private Truth stateAt(State state, Values key, int node, long epoch) {
    var builder = new Values.Builder();
    for (long at = epoch; at >= 0; at--) {
      Trace.Epoch saved = trace.at(node, at);
      if (!saved.complete()) {
        return Truth.UNKNOWN;
      }
      for (Event event : saved.events().reversed()) {
        boolean on = event.type() == state.from().id();
        if (on || event.type() == state.to().id()) {
          (on ? state.fromKey() : state.toKey()).forEach(field -> builder.field(event, field));
          if (builder.build().equals(key)) {
            return Truth.of(on);
          }
        }
      }
      if (saved.restate()) {
        break;
      }
    }
    return Truth.FALSE;
  }
}
