package obligo.engine.explain;

import java.util.List;
import java.util.Map;
import obligo.engine.explain.JournalAnswer.Span;
import obligo.formats.EventJson;
import obligo.formats.Vocabulary;
import obligo.logic.Formula;
import obligo.model.EpochOffset;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.planner.RulePlan;
import org.jspecify.annotations.Nullable;

/**
 * What an owner's state store says of an open instance. Both are null if it says nothing.
 *
 * @param story has one step, for a row keeps no past
 */
public record Recollection(@Nullable Map<String, Object> trigger, @Nullable InstanceHistory story) {
  public static final Recollection NONE = new Recollection(null, null);

  /**
   * How far one node has answered for one slot.
   *
   * @param isSilence whether the row proves that there has been no match
   */
  public record Answered(int slot, int node, long through, boolean isSilence, List<Span> gaps) {}

  /** A stored instance, with what is left of its formula after all that has been answered. */
  public record Row(
      Vocabulary vocabulary,
      RulePlan rule,
      int node,
      long epoch,
      int index,
      Event trigger,
      Formula left,
      List<Answered> answers) {}

  public static Recollection of(Row row, EpochOffset offset) {
    var rule = new PlannedRule(row.vocabulary.topology(), row.rule);
    var subject = new ExplainedInstance(rule, row.node, row.epoch, row.index, row.trigger, offset);
    List<Question> questions = rule.proofOf(subject).questions();
    long newest = row.answers.stream().mapToLong(Answered::through).reduce(row.epoch, Math::max);
    var step =
        new InstanceHistory.Step(
            subject.shown(row.epoch),
            subject.shown(newest),
            List.of(),
            rule.textOf(row.left, row.epoch));
    var story =
        new InstanceHistory(
            "open",
            null,
            row.answers.stream().map(it -> shown(it, questions.get(it.slot), subject)).toList(),
            List.of(step),
            0,
            List.of(
                "The journals cannot tell this story. It comes from the state store of %s, which keeps what is left to prove, and not each match."
                    .formatted(subject.nameOf(row.node))));
    return new Recollection(new EventJson(row.vocabulary).members(row.trigger), story);
  }

  private static InstanceHistory.Obligation shown(
      Answered answer, Question question, ExplainedInstance subject) {
    Lookup lookup = question.lookup();
    Span answered = new Span(subject.shown(lookup.from()), subject.shown(answer.through));
    return new InstanceHistory.Obligation(
        subject.nameOf(answer.node),
        question.text(),
        answered.from(),
        lookup.to() < Epochs.FOREVER ? subject.shown(lookup.to()) : null,
        answered.to(),
        answer.isSilence || answer.through < lookup.from() ? null : answered,
        answer.gaps.stream()
            .map(gap -> new Span(subject.shown(gap.from()), subject.shown(gap.to())))
            .toList(),
        List.of());
  }
}
