package obligo.protocol;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.model.Event;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Parameters;
import obligo.planner.Plan;
import obligo.planner.Query;
import obligo.planner.QueryName;

/**
 * The queries of one plan, numbered from the one that most lookups have. Most sessions are too thin
 * to earn back the 16 bytes of a question's name, so two monitors that both have a vocabulary use
 * its numbers. They know it by a hash of its content, and never by the version of the rules.
 */
public final class Vocabulary {
  private static final int NEEDS = Need.values().length;

  static final int ABSENT = -1;
  static final Vocabulary EMPTY = new Vocabulary(List.of(), List.of());

  private final Object2IntOpenHashMap<QueryName> byName = new Object2IntOpenHashMap<>();
  private final long id;

  /** By query, and then by need. */
  private final Question[] questions;

  /** By query. */
  private final int[] numbers;

  /** By number, the query and the layout of its arguments. */
  private final int[] queries;

  private final long[] layouts;

  private Vocabulary(List<Query> all, List<Lookup> lookups) {
    questions = all.stream().flatMap(Vocabulary::questionsOf).toArray(Question[]::new);
    int[] uses = new int[all.size()];
    lookups.forEach(lookup -> uses[lookup.query().id()]++);
    queries = IntStream.range(0, all.size()).toArray();
    IntArrays.stableSort(queries, (one, other) -> Integer.compare(uses[other], uses[one]));
    numbers = new int[all.size()];
    for (int number = 0; number < all.size(); number++) {
      numbers[queries[number]] = number;
      byName.put(all.get(queries[number]).name(), number);
    }
    layouts = new long[all.size()];
    for (Lookup lookup : lookups) {
      layouts[numbers[lookup.query().id()]] = layoutOf(lookup.parameters());
    }
    var hash = new Check();
    for (int number = 0; number < all.size(); number++) {
      hash.add(all.get(queries[number]).name().high());
      hash.add(all.get(queries[number]).name().low());
      hash.add(layouts[number]);
    }
    id = hash.value();
  }

  public static Vocabulary of(Plan plan) {
    return new Vocabulary(
        plan.queries(),
        plan.rules().stream()
            .flatMap(
                rule -> Stream.concat(rule.lookups().stream(), rule.steps().templates().stream()))
            .toList());
  }

  private static Stream<Question> questionsOf(Query query) {
    return Stream.of(Need.values()).map(need -> new Question(query.name(), need, false, query));
  }

  private static long layoutOf(Parameters parameters) {
    Event arguments = parameters.fields().packed().blank();
    return ValuesCodec.layoutOf(
        arguments.words().length + (parameters.positioned() ? 3 : 0), arguments.texts().length);
  }

  long layoutOf(int number) {
    return layouts[number];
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
    return queries.length;
  }

  Question numbered(int number, int need) {
    return questions[queries[number] * NEEDS + need];
  }

  /** Of a question's query, or {@link #ABSENT}. */
  @SuppressWarnings("ReferenceEquality") // This plan's own query needs no look at its name.
  int numberOf(Question question) {
    Query planned = question.planned();
    return planned != null
            && planned.id() < numbers.length
            && questions[planned.id() * NEEDS + question.need().ordinal()] == question
        ? numbers[planned.id()]
        : byName.getOrDefault(question.query(), ABSENT);
  }
}
