package obligo.engine.hub;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.engine.join.Run;
import obligo.language.Place;
import obligo.model.Field;
import obligo.planner.Lookup;
import obligo.planner.Plan;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.planner.RulePlan;
import obligo.protocol.Feed;
import org.jspecify.annotations.Nullable;

/** Which feed could answer each query that rules ask of groups. Those of one index share a feed. */
final class FeedCatalogue {
  /** A feed, and how many epochs before an instance's own its rules read. It equals only itself. */
  static final class Entry {
    final Feed feed;
    final long longestPast;

    Entry(Feed feed, long longestPast) {
      this.feed = feed;
      this.longestPast = longestPast;
    }
  }

  private final int partition;
  private final int partitions;
  private final Map<QueryName, Query> queries = new HashMap<>();
  private final Map<QueryName, Entry> entries = new HashMap<>();

  FeedCatalogue(int partition, int partitions) {
    this.partition = partition;
    this.partitions = partitions;
  }

  @Nullable Query query(QueryName name) {
    return queries.get(name);
  }

  @Nullable Entry entryOf(QueryName query) {
    return entries.get(query);
  }

  /** Queries that an earlier version had keep their feeds. */
  void add(Plan plan) {
    Map<QueryName, List<Lookup>> bySubject = new HashMap<>();
    for (RulePlan rule : plan.rules()) {
      for (Lookup lookup : rule.lookups()) {
        if (lookup.place() instanceof Place.Named group && group.members().size() > 1) {
          QueryName subject =
              lookup.query() instanceof Query.Events events
                  ? events.index().name()
                  : lookup.query().name();
          bySubject.computeIfAbsent(subject, _ -> new ArrayList<>()).add(lookup);
        }
      }
    }
    bySubject.values().forEach(this::add);
  }

  private void add(List<Lookup> lookups) {
    long longestPast = lookups.stream().mapToLong(lookup -> -lookup.first()).reduce(0, Math::max);
    var entry = new Entry(new Feed(representatives(lookups), partition, partitions), longestPast);
    for (Lookup lookup : lookups) {
      queries.putIfAbsent(lookup.query().name(), lookup.query());
      entries.putIfAbsent(lookup.query().name(), entry);
    }
  }

  /** A few of the queries, which read all that any of them does. */
  private static List<Query> representatives(List<Lookup> lookups) {
    List<Query> chosen = new ArrayList<>();
    Set<Field> read = new HashSet<>();
    for (Lookup lookup : lookups) {
      if (lookup.query() instanceof Query.Events query
          && Run.needsEvents(query)
          && (read.addAll(query.fieldsRead()) || chosen.isEmpty())) {
        chosen.add(query);
      }
    }
    return chosen.isEmpty() ? List.of(lookups.getFirst().query()) : chosen;
  }
}
