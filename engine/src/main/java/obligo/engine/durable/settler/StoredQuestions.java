package obligo.engine.durable.settler;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.engine.durable.rows.Names;
import obligo.engine.durable.rows.Progress;
import obligo.engine.rules.Plans;
import obligo.planner.Index;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.protocol.Question;
import obligo.state.Tables;
import org.jspecify.annotations.Nullable;

/** The questions that a settler's stored obligations ask, by their stored numbers. */
public final class StoredQuestions {
  private final Tables tables;
  private final Plans plans;
  private final Set<Integer> retired = new HashSet<>();
  private final Names<Question> names;
  private boolean hasWholeKeys;

  /** It lacks those that no known plan asks, since an earlier release chose other keys. */
  private final Int2ObjectMap<Query> queries = new Int2ObjectOpenHashMap<>();

  private final Map<QueryName, Query.States> states = new LinkedHashMap<>();
  private final Int2ObjectMap<List<Index>> indexesByType = new Int2ObjectOpenHashMap<>();

  public StoredQuestions(Tables tables, Plans plans) {
    this.tables = tables;
    this.plans = plans;
    Progress.RETIRED.forEach(tables, (_, number) -> retired.add(number));
    Progress.WHOLE_KEYS.forEach(tables, (_, _) -> hasWholeKeys = true);
    names =
        new Names<>(
            tables,
            Progress.QUESTION,
            (question, out) -> {
              question.query().write(out);
              out.writeText(question.need().name());
            },
            in -> new Question(QueryName.read(in), Need.valueOf(in.readText())));
    for (int number = 0; number < names.size(); number++) {
      learn(number);
    }
  }

  /** False until this monitor has heard of a version of the rules that asks it. */
  public boolean isKnown(Question question) {
    return find(question) != null;
  }

  public boolean isKnown(int number) {
    return queries.containsKey(number);
  }

  /**
   * Marks the unknown ones as having no living row. The caller sees to that, if it returns true.
   */
  public boolean retireTheUnknown() {
    // A short rule may still ask the very question by which a long one had its rows.
    boolean isAnyNew = names.size() > 0 && noteWholeKeys();
    for (int number = 0; number < names.size(); number++) {
      if (!isKnown(number) && retired.add(number)) {
        Progress.RETIRED.put(tables, number, _ -> {});
        isAnyNew = true;
      }
    }
    return isAnyNew;
  }

  /** Returns whether the store had yet to say so. */
  private boolean noteWholeKeys() {
    if (hasWholeKeys) {
      return false;
    }
    Progress.WHOLE_KEYS.put(tables, 0, _ -> {});
    hasWholeKeys = true;
    return true;
  }

  private void learn(int number) {
    Query query = isKnown(number) ? null : find(names.get(number));
    if (query != null) {
      queries.put(number, query);
      switch (query) {
        case Query.Events events -> add(events.index());
        case Query.States state -> states.put(state.name(), state);
      }
    }
  }

  private void add(Index index) {
    List<Index> indexes = indexesByType.computeIfAbsent(index.type().id(), _ -> new ArrayList<>());
    if (indexes.stream().noneMatch(each -> each.name().equals(index.name()))) {
      indexes.add(index);
    }
  }

  /** For a question that {@link #isKnown}. */
  public int numberOf(Question question) {
    var _ = noteWholeKeys();
    int number = names.numberOf(question);
    learn(number);
    if (retired.remove(number)) {
      Progress.RETIRED.delete(tables, number);
    }
    if (!isKnown(number)) {
      throw new IllegalStateException("No version of the rules has " + question);
    }
    return number;
  }

  public Query query(int number) {
    return requireNonNull(queries.get(number));
  }

  public Question get(int number) {
    return names.get(number);
  }

  /** A row's key if one match is all that it needs, or else null. */
  public byte @Nullable [] ifAny(StoredObligation row, byte[] key) {
    return get(row.question()).need() == Need.ANY ? key : null;
  }

  public Collection<Query.States> states() {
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
