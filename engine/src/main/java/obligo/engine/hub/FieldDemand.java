package obligo.engine.hub;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.model.Field;
import obligo.planner.Query;
import obligo.planner.QueryName;

/**
 * Finds the fields that are worth feeding, from the obligations that a {@link Flow} has forwarded.
 * A fed field costs a byte or two for each event. To fetch it costs about six for each obligation
 * and member that has the key.
 */
final class FieldDemand {
  /** A field is fed if at least one obligation in so many reads it. */
  private static final int ONE_IN = 8;

  private final Map<QueryName, Query.Events> readers = new LinkedHashMap<>();
  private final Object2LongOpenHashMap<QueryName> rows = new Object2LongOpenHashMap<>(0);

  void count(Query query) {
    if (rows.addTo(query.name(), 1) == 0 && query instanceof Query.Events events) {
      readers.put(query.name(), events);
    }
  }

  /** A few queries which between them read those fields and no others. It then counts afresh. */
  List<Query.Events> take() {
    long all = rows.values().longStream().sum();
    var readsOf = new Object2LongOpenHashMap<Field>();
    readers.forEach(
        (name, query) ->
            query.fieldsRead().forEach(field -> readsOf.addTo(field, rows.getLong(name))));
    List<Query.Events> chosen = new ArrayList<>();
    Set<Field> fed = new HashSet<>();
    for (Query.Events query : readers.values()) {
      if (query.fieldsRead().stream().allMatch(field -> readsOf.getLong(field) * ONE_IN >= all)
          && fed.addAll(query.fieldsRead())) {
        chosen.add(query);
      }
    }
    rows.clear();
    readers.clear();
    return chosen;
  }
}
