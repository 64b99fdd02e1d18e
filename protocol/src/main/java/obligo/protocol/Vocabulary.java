package obligo.protocol;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import obligo.model.Event;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Plan;
import obligo.planner.RulePlan;

/**
 * The {@link Shapes} that the rules of one plan ask, numbered. Most sessions are too thin to earn
 * back the 16 bytes of a question's name, so two monitors that both have a vocabulary use its
 * numbers. They know it by a hash of its content, and never by the version of the rules.
 */
public final class Vocabulary {
  private static final int NEEDS = Need.values().length;

  static final int ABSENT = -1;
  static final Vocabulary EMPTY = new Vocabulary(new Question[0], List.of());

  /** {@code offset} is the window's first epoch, counted from the instance's. */
  record Entry(Question question, long epochs, boolean isDueAtEnd, long layout, long offset) {}

  private final List<Entry> entries;
  private final Map<Question, IntList> byQuestion = new HashMap<>();
  private final long id;

  /** By query, and then by need. */
  private final Question[] questions;

  private Vocabulary(Question[] questions, List<Entry> entries) {
    this.questions = questions;
    this.entries = entries;
    var hash = new Check();
    for (int number = 0; number < entries.size(); number++) {
      Entry entry = entries.get(number);
      byQuestion.computeIfAbsent(entry.question, _ -> new IntArrayList(1)).add(number);
      hash.add(entry.question.query().high());
      hash.add(entry.question.query().low());
      hash.add(2L * entry.question.need().ordinal() + (entry.isDueAtEnd ? 1 : 0));
      hash.add(entry.epochs);
      hash.add(entry.layout);
      hash.add(entry.offset);
    }
    id = hash.value();
  }

  public static Vocabulary of(Plan plan) {
    Question[] questions =
        plan.queries().stream()
            .flatMap(
                query ->
                    Stream.of(Need.values())
                        .map(need -> new Question(query.name(), need, false, query)))
            .toArray(Question[]::new);
    Set<Entry> entries = new LinkedHashSet<>();
    for (RulePlan rule : plan.rules()) {
      Stream.concat(rule.lookups().stream(), rule.steps().templates().stream())
          .filter(lookup -> lookup.first() <= lookup.last() && Math.abs(lookup.first()) < FOREVER)
          .forEach(lookup -> entries.add(entryOf(lookup, questions)));
    }
    return new Vocabulary(questions, new ArrayList<>(entries));
  }

  private static Entry entryOf(Lookup lookup, Question[] questions) {
    Event arguments = lookup.parameters().fields().packed().blank();
    return new Entry(
        questions[lookup.query().id() * NEEDS + lookup.need().ordinal()],
        lookup.last() == FOREVER ? 0 : lookup.last() - lookup.first() + 1,
        lookup.isDueAtEnd() || lookup.need() == Need.ANY,
        ValuesCodec.layoutOf(
            arguments.words().length + (lookup.parameters().positioned() ? 3 : 0),
            arguments.texts().length),
        lookup.first());
  }

  /**
   * The one object for a need and the query with this {@linkplain obligo.planner.Query#id id} in
   * its plan.
   */
  public Question question(int query, Need need) {
    return questions[query * NEEDS + need.ordinal()];
  }

  long id() {
    return id;
  }

  int size() {
    return entries.size();
  }

  Entry get(int number) {
    return entries.get(number);
  }

  /** An entry with this question, and if possible with this window; or {@link #ABSENT}. */
  int find(Question question, long epochs, boolean isDueAtEnd) {
    IntList numbers = byQuestion.getOrDefault(question, IntList.of());
    for (int i = 0; i < numbers.size(); i++) {
      Entry entry = entries.get(numbers.getInt(i));
      if (entry.epochs == epochs && entry.isDueAtEnd == isDueAtEnd) {
        return numbers.getInt(i);
      }
    }
    return numbers.isEmpty() ? ABSENT : numbers.getInt(0);
  }
}
