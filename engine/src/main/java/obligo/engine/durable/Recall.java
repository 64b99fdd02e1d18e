package obligo.engine.durable;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import obligo.engine.explain.JournalAnswer.Span;
import obligo.engine.explain.Recollection;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.logic.Formula;
import obligo.planner.Lookup;
import obligo.planner.Query;
import obligo.protocol.InstanceId;

/** Reads one stored instance for an explanation, and changes nothing. */
record Recall(DurableContext context, InstanceTable instances, AskedNodes nodes) {
  /** The rows must have all that the cursors say. Empty if no such row is open. */
  Optional<Recollection.Row> rowOf(String rule, long epoch, int index) {
    var version = context.plans().rulebook().inForceAt(epoch);
    int number = version.ruleSet().rules().stream().map(Rule::name).toList().indexOf(rule);
    int entry = entryOf(epoch, index);
    StoredInstance instance =
        number < 0 || entry < 0 ? null : instances.get(new InstanceId(epoch, entry, number));
    if (instance == null) {
      return Optional.empty();
    }
    return new Judge(context, instances, nodes, new Deadlines(context.tables()))
        .leftOf(instance)
        .map(left -> rowOf(version.ruleSet(), instance, left));
  }

  /**
   * Entries ascend with the indexes of their triggers, so a few rows will do. -1 if none has it.
   */
  private int entryOf(long epoch, int index) {
    for (long low = 0, high = index; low <= high; ) {
      long middle = (low + high) / 2;
      List<StoredInstance> next =
          instances.scan(new InstanceId(epoch, (int) middle, 0), InstanceId.firstOf(epoch + 1), 1);
      if (next.isEmpty() || next.getFirst().index > index) {
        high = middle - 1;
      } else if (next.getFirst().index < index) {
        low = next.getFirst().id.entry() + 1L;
      } else {
        return next.getFirst().id.entry();
      }
    }
    return -1;
  }

  private Recollection.Row rowOf(RuleSet version, StoredInstance instance, Formula left) {
    List<Recollection.Answered> answers = new ArrayList<>();
    for (Lookup lookup : instance.rule.lookups()) {
      // Folding drops matches, and one match may be all that was asked for.
      boolean isSilence =
          instance.residual == null
              && IntStream.range(0, instance.matches.size())
                  .noneMatch(row -> instance.matches.obligation(row) == lookup.slot());
      for (int node : instance.nodesOf(lookup, context.node())) {
        long from = instance.from(lookup);
        long through = Math.min(instance.to(lookup), nodes.heard(node).through(instance.id));
        List<Span> gaps = new ArrayList<>();
        if (from <= through && lookup.query() instanceof Query.Events) {
          nodes
              .heard(node)
              .gapsIn(from, through)
              .forEach(
                  (first, last) ->
                      gaps.add(new Span(Math.max(first, from), Math.min(last, through))));
        }
        answers.add(new Recollection.Answered(lookup.slot(), node, through, isSilence, gaps));
      }
    }
    return new Recollection.Row(
        version,
        instance.rule,
        context.node(),
        instance.id.epoch(),
        instance.index,
        instance.trigger(),
        left,
        answers);
  }
}
