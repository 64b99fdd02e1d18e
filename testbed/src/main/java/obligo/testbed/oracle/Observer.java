package obligo.testbed.oracle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import obligo.language.Comparison;
import obligo.language.Formula;
import obligo.model.Event;
import obligo.model.Field;

/** Observes a trace by reading every event that a formula could be about. */
record Observer(Trace trace, Knowledge knowledge, Binding binding) implements Observations {
  /** More than any count in a trace, and still safe to add up. */
  private static final long MANY = 1L << 32;

  /** From a moment on, one more part of a sum is known to be {@code least}, or at least that. */
  private record Term(long knownAt, long least, boolean exact) {}

  @Override
  public long atom(Formula.Atom atom, long epoch) {
    long some = Certainty.FALSE;
    for (int node : binding.members(atom.place())) {
      some = Math.max(some, atomAt(atom, node, epoch));
    }
    return some;
  }

  @Override
  public long nodes(Formula.Nodes nodes, long epoch) {
    List<Term> terms = new ArrayList<>();
    for (int node : binding.members(nodes.atom().place())) {
      long holds = atomAt(nodes.atom(), node, epoch);
      terms.add(new Term(Certainty.knownAt(holds), holds > 0 ? 1 : 0, true));
    }
    return compareSum(terms, 1, nodes.comparison(), nodes.bound());
  }

  @Override
  public long count(Formula.Count count, long epoch) {
    long first = Math.max(0, epoch + count.window().from());
    // Epochs beyond the trace are all alike, so one of them stands for the rest.
    long last = Math.min(epoch + count.window().to(), Math.max(first, trace.length()));
    List<Term> terms = new ArrayList<>();
    for (int node : binding.members(count.atom().place())) {
      for (long at = first; at <= last; at++) {
        Trace.Epoch saved = trace.at(node, at);
        terms.add(
            new Term(knowledge.knownAt(node, at), matches(count.atom(), saved), saved.complete()));
      }
    }
    return compareSum(terms, Math.max(MANY, count.bound() + 1), count.comparison(), count.bound());
  }

  /** Learns the terms in the order in which they become known, until the comparison is settled. */
  private static long compareSum(
      List<Term> terms, long mostPerTerm, Comparison comparison, long bound) {
    terms.sort(Comparator.comparingLong(Term::knownAt));
    long least = 0;
    long inexact = terms.size();
    long now = -1;
    for (int next = 0; now < Knowledge.NEVER; next++) {
      long most = least + inexact * mostPerTerm;
      boolean holds = comparison.holds(least, bound);
      if (holds == comparison.holds(most, bound)
          && holds == comparison.holds(Math.clamp(bound, least, most), bound)) {
        return Certainty.of(holds, now);
      }
      if (next == terms.size()) {
        break;
      }
      Term term = terms.get(next);
      now = term.knownAt();
      least += term.least();
      inexact -= term.exact() ? 1 : 0;
    }
    return Certainty.UNKNOWN;
  }

  private long atomAt(Formula.Atom atom, int node, long epoch) {
    return switch (atom) {
      case Formula.EventAtom event -> eventAt(event, node, epoch);
      case Formula.StateAtom state -> stateAt(state, node, epoch);
    };
  }

  private long eventAt(Formula.EventAtom atom, int node, long epoch) {
    Trace.Epoch saved = trace.at(node, epoch);
    boolean seen = matches(atom, saved) > 0;
    return seen || saved.complete()
        ? Certainty.of(seen, knowledge.knownAt(node, epoch))
        : Certainty.UNKNOWN;
  }

  private int matches(Formula.EventAtom atom, Trace.Epoch saved) {
    int matches = 0;
    for (Event event : saved.events()) {
      if (event.type() == atom.type().id() && binding.passesAll(atom.tests(), event)) {
        matches++;
      }
    }
    return matches;
  }

  /** Walks back to the last event of the key, to a restatement or to the start. */
  private long stateAt(Formula.StateAtom atom, int node, long epoch) {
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

  private boolean hasKey(Formula.StateAtom atom, Event event, List<Field> key) {
    for (int i = 0; i < key.size(); i++) {
      if (!binding.passes(atom.tests().get(i), Binding.valueOf(event, key.get(i)))) {
        return false;
      }
    }
    return true;
  }
}
