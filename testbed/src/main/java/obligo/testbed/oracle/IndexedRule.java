package obligo.testbed.oracle;

import static obligo.model.VerdictSink.NONE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import obligo.language.BasicForms;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.Trigger;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.VerdictSink;
import obligo.testbed.oracle.EventQuery.Matches;
import org.jspecify.annotations.Nullable;

/** Finds and judges one rule's instances in an {@link IndexedTrace}. For one thread. */
final class IndexedRule {
  /** Instances that give the formula the same values share a judge, which hot keys need. */
  private static final int MOST_JUDGES = 512;

  private final IndexedTrace trace;
  private final int number;
  private final Rule rule;
  private final long horizon;
  private final @Nullable Matches triggers;

  /** The trigger's fields that the formula reads. A binding is their values, and then its node. */
  private final List<Field> parameters = new ArrayList<>();

  private final boolean readsHere;
  private final IdentityHashMap<Formula.Atom, List<EventQuery>> queries = new IdentityHashMap<>();
  private final Map<LongArrayList, Judge> judges = new HashMap<>();

  IndexedRule(IndexedTrace trace, int number, Rule rule) {
    this.trace = trace;
    this.number = number;
    this.rule = rule;
    horizon = trace.epochs() + Reach.of(rule.formula()).back() + 1;
    readsHere = rule.formula().atoms().anyMatch(atom -> atom.place() instanceof Place.Here);
    rule.formula().atoms().forEach(atom -> queries.put(atom, compile(atom)));
    triggers =
        rule.trigger() instanceof Trigger.OnEvent on
            ? query(on.type(), on.tests(), fieldsOf(on.tests()), on.place())
                .bind(new long[0], trace.coverageOf(on.place()))
            : null;
  }

  /** Gives the sink the right verdict of every instance of these epochs. */
  void judgeAll(long first, long last, VerdictSink sink) {
    Matches events = triggers;
    if (events == null) {
      for (long epoch = first; epoch <= last && startsAt(epoch); epoch++) {
        sink.accept(number, NONE, epoch, NONE, judge(new long[1], epoch).verdict(), null);
      }
      return;
    }
    EventTable table = events.table();
    events.forEach(
        first,
        last,
        row -> {
          long epoch = table.epochOf(row);
          Oracle.Ruling ruling = judge(bindingOf(table, row), epoch);
          sink.accept(number, table.nodeOf(row), epoch, table.indexOf(row), ruling.verdict(), null);
        });
  }

  /** Empty if there is no such instance. */
  Optional<Oracle.Ruling> judge(Instance instance) {
    long epoch = instance.epoch();
    Matches events = triggers;
    if (events == null) {
      return !instance.triggered() && startsAt(epoch)
          ? Optional.of(judge(new long[1], epoch))
          : Optional.empty();
    }
    int row = events.table().rowAt(epoch, instance.node(), instance.index());
    return row >= 0 && events.includes(row)
        ? Optional.of(judge(bindingOf(events.table(), row), epoch))
        : Optional.empty();
  }

  private boolean startsAt(long epoch) {
    return rule.trigger() instanceof Trigger.OnStart ? epoch == 0 : epoch < trace.endedEpochs();
  }

  private Oracle.Ruling judge(long[] binding, long epoch) {
    if (judges.size() == MOST_JUDGES) {
      judges.clear();
    }
    long certainty =
        judges
            .computeIfAbsent(
                LongArrayList.wrap(binding),
                _ -> new Judge(new IndexedObserver(trace, atom -> bind(atom, binding)), horizon))
            .at(rule.formula(), epoch);
    return new Oracle.Ruling(
        Certainty.verdict(certainty), Math.max(epoch, Certainty.knownAt(certainty)));
  }

  private long[] bindingOf(EventTable table, int row) {
    long[] binding = new long[parameters.size() + 1];
    for (int i = 0; i < parameters.size(); i++) {
      binding[i] = table.cell(row, table.columnOf(parameters.get(i)));
    }
    binding[parameters.size()] = readsHere ? table.nodeOf(row) : 0;
    return binding;
  }

  private List<Matches> bind(Formula.Atom atom, long[] binding) {
    Coverage place =
        switch (atom.place()) {
          case Place.Named named -> trace.coverageOf(named);
          case Place.Here _ -> trace.coverageOf((int) binding[parameters.size()]);
          case Place.Addressed(Field field) -> trace.coverageOf((int) binding[parameterOf(field)]);
          default -> throw BasicForms.unexpected(atom.place());
        };
    return queries.getOrDefault(atom, List.of()).stream()
        .map(query -> query.bind(binding, place))
        .toList();
  }

  private List<EventQuery> compile(Formula.Atom atom) {
    if (atom.place() instanceof Place.Addressed(Field field)) {
      var _ = parameterOf(field);
    }
    return switch (atom) {
      case Formula.EventAtom(var type, var tests, var place) ->
          List.of(query(type, tests, fieldsOf(tests), place));
      case Formula.StateAtom(var state, var tests, var place) ->
          List.of(
              query(state.from(), tests, state.fromKey(), place),
              query(state.to(), tests, state.toKey(), place));
    };
  }

  private EventQuery query(EventType type, List<FieldTest> tests, List<Field> fields, Place place) {
    boolean atOneNode = !(place instanceof Place.Named named) || named.members().size() == 1;
    return new EventQuery(trace.table(type), tests, fields, atOneNode, this::parameterOf);
  }

  private int parameterOf(Field field) {
    if (!parameters.contains(field)) {
      parameters.add(field);
    }
    return parameters.indexOf(field);
  }

  private static List<Field> fieldsOf(List<FieldTest> tests) {
    return tests.stream().map(test -> test.simple().field()).toList();
  }
}
