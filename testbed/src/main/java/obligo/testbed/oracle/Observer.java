package obligo.testbed.oracle;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import obligo.language.Comparison;
import obligo.language.Condition;
import obligo.language.Formula;
import obligo.language.Value;
import obligo.language.Window;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Field;

/**
 * Observes a trace by reading every event that a formula could be about.
 *
 * @param margin so many epochs after the trace and all bound events, epochs are all alike
 */
record Observer(Trace trace, Knowledge knowledge, Binding binding, long margin)
    implements Observations {
  Judge judge() {
    return new Judge(this, firstUnreached() + margin + 1);
  }

  private long firstUnreached() {
    return Math.max(trace.length(), binding.lastEpoch() + 1);
  }

  @Override
  public long atom(Formula.Atom atom, long epoch) {
    long some = Certainty.FALSE;
    for (int node : binding.members(atom.place(), trace.nodes())) {
      some = Math.max(some, atomAt(atom, node, epoch));
    }
    return some;
  }

  @Override
  public long nodes(Formula.Nodes nodes, long epoch) {
    return compare(new Value.NodeCount(nodes.atom()), nodes.comparison(), nodes.bound(), epoch);
  }

  @Override
  public long count(Formula.Count count, long epoch) {
    var counted = new Value.EventCount(count.window(), count.atom());
    return compare(counted, count.comparison(), count.bound(), epoch);
  }

  @Override
  public long otherForm(Formula formula, long epoch, Judge judge) {
    return switch (formula) {
      case Formula.Holds holds -> holds(holds, epoch);
      case Formula.Some some -> some(some, epoch);
      case Formula.From(var event, var operand) -> judge.at(operand, binding.get(event).epoch());
      default -> Certainty.of(((Formula.Constant) formula).value());
    };
  }

  private long compare(Value aggregate, Comparison comparison, long bound, long epoch) {
    var limit = new Value.Numeral(BigDecimal.valueOf(bound));
    return holds(new Formula.Holds(new Condition.Compare(aggregate, comparison, limit)), epoch);
  }

  private long holds(Formula.Holds holds, long epoch) {
    IdentityHashMap<Value.Aggregate, List<Candidate>> read = new IdentityHashMap<>();
    holds.aggregates().forEach(aggregate -> read.put(aggregate, candidates(aggregate, epoch)));
    LongStream news = read.values().stream().flatMap(List::stream).mapToLong(Candidate::knownAt);
    return earliest(
        LongStream.concat(LongStream.of(-1), news.filter(moment -> moment < Knowledge.NEVER)),
        moment -> {
          IdentityHashMap<Value.Aggregate, Bounds> totals = new IdentityHashMap<>();
          read.forEach((each, all) -> totals.put(each, Candidate.total(each, all, moment)));
          return new Reading(binding, Occurrence.standIn(-1, epoch), totals).of(holds.condition());
        });
  }

  /** What is settled at one moment stays so, and so the first can be found by halving. */
  private static long earliest(LongStream candidates, LongUnaryOperator truthAt) {
    long[] moments = candidates.sorted().toArray();
    int settled = moments.length - 1;
    long truth = truthAt.applyAsLong(moments[settled]);
    if (truth == Certainty.UNKNOWN) {
      return truth;
    }
    for (int open = -1; settled - open > 1; ) {
      int middle = (open + settled) / 2;
      if (truthAt.applyAsLong(moments[middle]) == Certainty.UNKNOWN) {
        open = middle;
      } else {
        settled = middle;
      }
    }
    return Certainty.of(truth > 0, moments[settled]);
  }

  /** The likeliest go first, since most of the rest then cannot change the result. */
  private long some(Formula.Some formula, long epoch) {
    List<Candidate> candidates = candidates(formula.atom(), formula.window(), epoch, margin + 1);
    candidates.sort(Comparator.comparingLong(Candidate::certainty).reversed());
    long some = Certainty.FALSE;
    for (Candidate candidate : candidates) {
      if (candidate.certainty() > some) {
        Occurrence match = candidate.occurrence();
        var inner = new Observer(trace, knowledge, binding.with(formula.variable(), match), margin);
        long body = inner.judge().at(formula.body(), match.epoch());
        some = Math.max(some, Math.min(candidate.certainty(), body));
      }
    }
    return some;
  }

  private List<Candidate> candidates(Value.Aggregate aggregate, long epoch) {
    if (aggregate instanceof Value.NodeCount(var atom)) {
      return binding.members(atom.place(), trace.nodes()).stream()
          .map(node -> new Candidate(Occurrence.standIn(node, epoch), atomAt(atom, node, epoch)))
          .toList();
    }
    return candidates((Formula.EventAtom) aggregate.atom(), aggregate.window(), epoch, 0);
  }

  /** Epochs that lie so far beyond everything are all alike, so one stands for the rest. */
  private List<Candidate> candidates(Formula.EventAtom atom, Window window, long epoch, long far) {
    long first = Math.max(0, epoch + window.from());
    long end = window.to() == Epochs.FOREVER ? Epochs.FOREVER : epoch + window.to();
    long last = Math.min(end, Math.max(first, firstUnreached() + far));
    List<Candidate> all = new ArrayList<>();
    for (int node : binding.members(atom.place(), trace.nodes())) {
      for (long at = first; at <= last; at++) {
        addCandidates(atom, node, at, all);
      }
    }
    return all;
  }

  private void addCandidates(Formula.EventAtom atom, int node, long epoch, List<Candidate> all) {
    Trace.Epoch saved = visibleTo(atom, node, epoch);
    long knownAt = knowledge.knownAt(node, epoch);
    for (int index = 0; index < saved.events().size(); index++) {
      Event event = saved.events().get(index);
      if (event.type() == atom.type().id()) {
        add(atom, new Occurrence(node, epoch, index, event), Certainty.of(true, knownAt), all);
      }
    }
    long hidesOne = saved.complete() ? Certainty.of(false, knownAt) : Certainty.UNKNOWN;
    add(atom, Occurrence.standIn(node, epoch), hidesOne, all);
  }

  private void add(Formula.Atom atom, Occurrence occurrence, long isThere, List<Candidate> all) {
    long match = new Reading(binding, occurrence).ofAll(atom.tests());
    if (match != Certainty.FALSE) {
      all.add(new Candidate(occurrence, Math.min(isThere, match)));
    }
  }

  private Trace.Epoch visibleTo(Formula.Atom atom, int node, long epoch) {
    return binding.hidesFieldsOf(atom) ? Trace.Epoch.TO_COME : trace.at(node, epoch);
  }

  private long atomAt(Formula.Atom atom, int node, long epoch) {
    return switch (atom) {
      case Formula.EventAtom event -> eventAt(event, node, epoch);
      case Formula.StateAtom state -> stateAt(state, node, epoch);
    };
  }

  private long eventAt(Formula.EventAtom atom, int node, long epoch) {
    List<Candidate> all = new ArrayList<>(2);
    addCandidates(atom, node, epoch, all);
    long some = Certainty.FALSE;
    for (Candidate candidate : all) {
      some = Math.max(some, candidate.certainty());
    }
    return some;
  }

  /** Walks back to the last event of the key, to a restatement or to the start. */
  private long stateAt(Formula.StateAtom atom, int node, long epoch) {
    var ofAnyKey = new Reading(binding, Occurrence.standIn(node, epoch));
    if (ofAnyKey.ofAll(atom.tests()) == Certainty.FALSE) {
      return Certainty.FALSE;
    } else if (binding.hidesFieldsOf(atom)) {
      return Certainty.UNKNOWN;
    }
    long knownAt = knowledge.knownAt(node, epoch);
    for (long at = epoch; at >= 0; at--) {
      Trace.Epoch saved = trace.at(node, at);
      if (!saved.complete()) {
        return Certainty.UNKNOWN;
      }
      for (int index = saved.events().size() - 1; index >= 0; index--) {
        Event event = saved.events().get(index);
        boolean on = event.type() == atom.state().from().id();
        boolean off = event.type() == atom.state().to().id();
        if ((on || off)
            && hasKey(atom, event, on ? atom.state().fromKey() : atom.state().toKey())) {
          return Certainty.of(on, knownAt);
        }
      }
      if (saved.restate()) {
        break;
      }
    }
    return Certainty.of(false, knownAt);
  }

  /** The tests are about the event that sets the state, so the key is copied into one of those. */
  private boolean hasKey(Formula.StateAtom atom, Event event, List<Field> key) {
    Event setter = atom.state().from().blank();
    for (int i = 0; i < key.size(); i++) {
      Binding.valueOf(event, key.get(i)).putIn(setter, atom.state().fromKey().get(i));
    }
    return new Reading(binding, new Occurrence(-1, 0, 0, setter)).ofAll(atom.tests()) > 0;
  }
}
