package obligo.engine.explain;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import obligo.engine.explain.JournalAnswer.Match;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.logic.Forecast;
import obligo.logic.LateNodes;
import obligo.logic.Occurrence;
import obligo.logic.Residual;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.planner.RulePlan;

/** Judges an instance as its owner does, but from the facts that were saved by each epoch. */
final class PlannedProof implements Proof {
  /** A fact is so much cheaper to read than a node's answer. */
  private static final int FACTS_AN_ANSWER = 16;

  private final PlannedRule rule;
  private final ExplainedInstance subject;
  private final List<Question> questions = new ArrayList<>();
  private RulePlan plan;

  PlannedProof(PlannedRule rule, ExplainedInstance subject) {
    this.rule = rule;
    this.subject = subject;
    plan = rule.plan;
    var spelling = new Spelling(rule, subject);
    plan.lookups().forEach(lookup -> questions.add(spelling.questionOf(lookup, 0)));
  }

  @Override
  public List<Question> questions() {
    return List.copyOf(questions);
  }

  @Override
  public boolean follow(List<List<RecordedAnswer>> answers) {
    if (plan.steps().isEmpty()) {
      return false;
    }
    int had = questions.size();
    plan = plan.following(factsAfter(FOREVER, answers));
    var spelling = new Spelling(rule, subject);
    while (questions.size() < Math.min(plan.lookups().size(), JournalQuery.MOST_LOOKUPS)) {
      Occurrence cause = plan.steps().causes().get(questions.size() - rule.plan.lookups().size());
      questions.add(spelling.questionOf(plan.lookups().get(questions.size()), cause.epoch()));
    }
    return questions.size() > had;
  }

  @Override
  public boolean isCutShort() {
    return questions.size() < plan.lookups().size();
  }

  @Override
  public Progress begin(List<List<RecordedAnswer>> answers) {
    return epoch -> {
      Facts facts = factsAfter(epoch, answers);
      var evaluator = new Evaluator();
      Forecast forecast = evaluator.forecast(plan.formula(), subject.epoch(), facts);
      long work = answers.stream().mapToLong(List::size).sum() + facts.size() / FACTS_AN_ANSWER;
      if (forecast.isProved()) {
        String word =
            switch (forecast.verdict()) {
              case MET -> "true";
              case BROKEN -> "false";
              case UNDECIDED -> "unknown";
            };
        return new Left(forecast.verdict(), () -> word, FOREVER, work);
      }
      long due =
          forecast.due() > epoch
              ? forecast.due()
              : LongStream.of(evaluator.wakeEpochs(plan.formula(), subject.epoch(), facts))
                  .filter(wake -> wake > epoch)
                  .findFirst()
                  .orElse(FOREVER);
      return new Left(null, () -> residualAfter(epoch, answers), due, work);
    };
  }

  @Override
  public boolean readsUnknownPast() {
    return subject.offset().pastEpochs() > 0 && subject.epoch() + rule.reach().from() < 0;
  }

  private String residualAfter(long epoch, List<List<RecordedAnswer>> answers) {
    Residual rest = Residual.of(plan.formula(), subject.epoch(), factsAfter(epoch, answers));
    return rule.textOf(rest.formula(), subject.epoch());
  }

  private Facts factsAfter(long epoch, List<List<RecordedAnswer>> answers) {
    var facts = new Facts(subject.offset().pastEpochs());
    plan.begin(facts, subject.trigger(), subject.node(), subject.epoch(), subject.index());
    for (int slot = 0; slot < answers.size(); slot++) {
      List<RecordedAnswer> all = answers.get(slot);
      long heard = all.stream().mapToLong(each -> each.through(epoch)).max().orElse(FOREVER);
      facts.heard(
          slot,
          heard,
          LateNodes.of(all.stream().map(it -> new LateNodes.Late(it.node(), it.through(epoch)))));
      for (RecordedAnswer each : all) {
        if (questions.get(slot).ofState()) {
          addChanges(facts, slot, each, epoch);
        } else {
          addEvents(facts, slot, each, epoch);
        }
      }
    }
    return facts;
  }

  private void addChanges(Facts facts, int slot, RecordedAnswer answer, long epoch) {
    int was = StateReader.OFF;
    for (Match change : answer.matchesBy(epoch)) {
      int value = change.amount();
      facts.state(
          slot,
          answer.node(),
          change.epoch(),
          Boolean.compare(value == StateReader.ON, was == StateReader.ON),
          Boolean.compare(value == StateReader.UNKNOWN, was == StateReader.UNKNOWN));
      was = value;
    }
  }

  private void addEvents(Facts facts, int slot, RecordedAnswer answer, long epoch) {
    for (JournalAnswer.Span gap : answer.gaps()) {
      long to = Math.min(gap.to(), answer.through(epoch));
      facts.gap(slot, answer.node(), gap.from(), to);
    }
    for (Match match : answer.matchesBy(epoch)) {
      Map<String, String> fields = match.fields();
      if (fields == null) {
        facts.match(slot, answer.node(), match.epoch(), match.amount());
      } else {
        Event event = eventOf(fields, Spelling.typeOf(plan.lookups().get(slot)));
        facts.event(
            slot, answer.node(), match.epoch(), Objects.requireNonNull(match.index()), event);
      }
    }
  }

  private Event eventOf(Map<String, String> reported, EventType type) {
    Event event = type.blank();
    for (Field field : type.fields()) {
      String text = reported.get(field.name());
      if (text != null) {
        Lookup.read(text, field, rule.topology()).putIn(event, field);
      } else if (field.isOptional()) {
        field.leaveOutOf(event);
      }
    }
    return event;
  }
}
