package obligo.engine.hub;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.engine.rules.RecentPast;
import obligo.engine.rules.UrgentQueries;
import obligo.language.Place;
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
    final long keptEpochs;

    Entry(Feed feed, long longestPast, long keptEpochs) {
      this.keptEpochs = keptEpochs;
      this.feed = feed;
      this.longestPast = longestPast;
    }
  }

  private final int partition;
  private final int partitions;
  private final Map<QueryName, Query> queries = new HashMap<>();
  private final UrgentQueries urgent = new UrgentQueries();
  private final Map<QueryName, Entry> entries = new HashMap<>();

  FeedCatalogue(int partition, int partitions) {
    this.partition = partition;
    this.partitions = partitions;
  }

  @Nullable Query query(QueryName name) {
    return queries.get(name);
  }

  UrgentQueries urgent() {
    return urgent;
  }

  @Nullable Entry entryOf(QueryName query) {
    return entries.get(query);
  }

  /** Queries that an earlier version had keep their feeds. */
  void add(Plan plan) {
    urgent.addPlan(plan);
    Map<QueryName, List<Lookup>> bySubject = new HashMap<>();
    Map<QueryName, Long> keptEpochs = new HashMap<>();
    for (RulePlan rule : plan.rules()) {
      for (Lookup lookup : rule.lookups()) {
        if (lookup.place() instanceof Place.Named group && group.members().size() > 1) {
          QueryName subject =
              lookup.query() instanceof Query.Events events
                  ? events.index().name()
                  : lookup.query().name();
          bySubject.computeIfAbsent(subject, _ -> new ArrayList<>()).add(lookup);
          keptEpochs.merge(subject, RecentPast.epochsFor(rule), Math::max);
        }
      }
    }
    bySubject.forEach((subject, lookups) -> add(lookups, keptEpochs.getOrDefault(subject, 0L)));
  }

  private void add(List<Lookup> lookups, long keptEpochs) {
    long longestPast = lookups.stream().mapToLong(lookup -> -lookup.first()).reduce(0, Math::max);
    // Members do not let a feed wait for their rounds if it is asked by an urgent query.
    Query named =
        lookups.stream()
            .map(Lookup::query)
            .filter(query -> urgent.has(query.name()))
            .findFirst()
            .orElse(lookups.getFirst().query());
    var entry = new Entry(new Feed(List.of(named), partition, partitions), longestPast, keptEpochs);
    for (Lookup lookup : lookups) {
      queries.putIfAbsent(lookup.query().name(), lookup.query());
      entries.putIfAbsent(lookup.query().name(), entry);
    }
  }
}
