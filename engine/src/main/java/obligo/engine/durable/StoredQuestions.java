package obligo.engine.durable;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.engine.rules.Plans;
import obligo.engine.store.Tables;
import obligo.planner.Index;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/** The questions that a settler's stored obligations ask, by their stored numbers. */
final class StoredQuestions {
  private final Plans plans;
  private final Names<Question> names;
  private final List<Query> queries = new ArrayList<>();
  private final Map<QueryName, Query.States> states = new LinkedHashMap<>();
  private final Int2ObjectMap<List<Index>> indexesByType = new Int2ObjectOpenHashMap<>();

  StoredQuestions(Tables tables, Plans plans) {
    this.plans = plans;
    names =
        new Names<>(
            tables,
            Progress.QUESTION,
            (question, out) -> {
              question.query().write(out);
              out.writeText(question.need().name());
            },
            in -> new Question(QueryName.read(in), Need.valueOf(in.readText())));
  }

  /** False until this monitor has heard of a version of the rules that asks it. */
  boolean isKnown(Question question) {
    return find(question) != null;
  }

  /** The same for all that are stored. It is an error to ask for a query or an index before. */
  boolean areAllKnown() {
    while (queries.size() < names.size()) {
      Query query = find(names.get(queries.size()));
      if (query == null) {
        return false;
      }
      queries.add(query);
      switch (query) {
        case Query.Events events -> add(events.index());
        case Query.States state -> states.put(state.name(), state);
      }
    }
    return true;
  }

  private void add(Index index) {
    List<Index> indexes = indexesByType.computeIfAbsent(index.type().id(), _ -> new ArrayList<>());
    if (indexes.stream().noneMatch(each -> each.name().equals(index.name()))) {
      indexes.add(index);
    }
  }

  /** For a question that {@link #isKnown}. */
  int numberOf(Question question) {
    int number = names.numberOf(question);
    if (!areAllKnown()) {
      throw new IllegalStateException("No version of the rules has " + question);
    }
    return number;
  }

  Query query(int number) {
    return queries.get(number);
  }

  Question get(int number) {
    return names.get(number);
  }

  /** A row's key if one match is all that it needs, or else null. */
  byte @Nullable [] ifAny(StoredObligation row, byte[] key) {
    return get(row.question()).need() == Need.ANY ? key : null;
  }

  Collection<Query.States> states() {
    return states.values();
  }

  List<Index> indexesOf(int type) {
    return indexesByType.getOrDefault(type, List.of());
  }

  private @Nullable Query find(Question question) {
    for (int version = plans.rulebook().version(); version > 0; version--) {
      Query query = plans.version(version).query(question.query());
      if (query != null) {
        return query;
      }
    }
    return null;
  }
}
