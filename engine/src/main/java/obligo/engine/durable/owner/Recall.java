package obligo.engine.durable.owner;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.explain.JournalAnswer.Span;
import obligo.engine.explain.Recollection;
import obligo.formats.Vocabulary;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.logic.Formula;
import obligo.planner.Lookup;
import obligo.planner.Query;
import obligo.protocol.InstanceId;

/** Reads one stored instance for an explanation, and changes nothing. */
record Recall(DurableContext context, InstanceTable instances, AskedSources sources, Judge judge) {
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
    return judge.leftOf(instance).map(left -> rowOf(version.ruleSet(), instance, left));
  }

  /**
   * Entries ascend with the indexes of their triggers, so a few rows will do. -1 if none has it.
   */
  private int entryOf(long epoch, int index) {
    for (long low = 0, high = index; low <= high; ) {
      long middle = (low + high) / 2;
      List<StoredInstance> next = firstFrom(epoch, (int) middle);
      while (!next.isEmpty() && next.getFirst().step != null) {
        next = firstFrom(epoch, next.getFirst().id.entry() + 1);
      }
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

  private List<StoredInstance> firstFrom(long epoch, int entry) {
    return instances
        .scan(new InstanceId(epoch, entry, 0), StepOrder.afterInstancesOf(epoch), 1)
        .rows();
  }

  private static Recollection.Answered answerOf(
      StoredInstance instance, Lookup lookup, Heard heard, int node, boolean isSilence) {
    long through = Math.min(instance.to(lookup), heard.through(instance.id).at(node));
    List<Span> gaps =
        heard.gapsOf(node, instance.id, instance.from(lookup), through).stream()
            .filter(_ -> lookup.query() instanceof Query.Events)
            .map(gap -> new Span(gap.from(), gap.to()))
            .toList();
    return new Recollection.Answered(lookup.slot(), node, through, isSilence, gaps);
  }

  private Recollection.Row rowOf(RuleSet version, StoredInstance instance, Formula left) {
    List<Recollection.Answered> answers = new ArrayList<>();
    for (Lookup lookup : instance.rule.lookups()) {
      // Folding drops matches, and one match may be all that was asked for.
      boolean isSilence =
          instance.residual == null
              && IntStream.range(0, instance.matches.size())
                  .noneMatch(row -> instance.matches.obligation(row) == lookup.slot());
      Map<Integer, Recollection.Answered> byNode = new TreeMap<>();
      for (AskedSource source : sources.of(instance, lookup)) {
        for (int node : source.nodes()) {
          byNode.merge(
              node,
              answerOf(instance, lookup, source.heard(), node, isSilence),
              (one, other) -> one.through() < other.through() ? other : one);
        }
      }
      answers.addAll(byNode.values());
    }
    return new Recollection.Row(
        new Vocabulary(version.schema(), context.plans().rulebook().newest().topology()),
        instance.rule,
        context.node(),
        instance.anchor(),
        instance.index,
        instance.trigger(),
        left,
        answers);
  }
}
