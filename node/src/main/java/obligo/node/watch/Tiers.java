package obligo.node.watch;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.Trigger;
import obligo.node.report.ProcessReport;
import obligo.sources.SourceStatus;
import obligo.sources.settings.Sources;

/**
 * Sorts nodes and instances by how long they wait by design, so that a source's lateness hides no
 * delay of an instance that does not read it. A node's <b>tier</b> is the stated lateness of its
 * source, in milliseconds. An instance's is the highest of the nodes that it may read. One thread
 * uses this, and not for long, since it remembers rules.
 */
public final class Tiers {
  /** The tier of a node that has no source. */
  public static final long OF_LEDGERS = -1;

  /** Stands for the highest tier, which is timed with all the others. */
  static final long HIGHEST = Long.MAX_VALUE;

  private final List<Long> lower;
  private final Map<Integer, Long> ofNodes = new HashMap<>();
  private final Map<Place.Named, Long> ofPlaces = new HashMap<>();
  private final IdentityHashMap<Rule, Long> ofRules = new IdentityHashMap<>();

  public Tiers(Sources sources) {
    List<Long> all =
        LongStream.concat(
                LongStream.of(OF_LEDGERS),
                sources.all().stream().mapToLong(source -> source.timing().latenessMs()))
            .distinct()
            .sorted()
            .boxed()
            .toList();
    lower = all.subList(0, all.size() - 1);
    for (var source : sources.all()) {
      long tier = source.timing().latenessMs();
      source.nodes().forEach(node -> ofNodes.put(node, lower.contains(tier) ? tier : HIGHEST));
    }
  }

  /** The tiers from this one up, but for the highest. */
  public List<Long> lowerFrom(long least) {
    return lower.stream().filter(tier -> tier >= least).toList();
  }

  /** That of a node which the process leads. */
  public static long ofNode(String node, ProcessReport report) {
    return report.replicas().stream()
        .filter(replica -> replica.name().equals(node))
        .flatMap(replica -> Stream.ofNullable(replica.lead()))
        .flatMap(lead -> Stream.ofNullable(lead.source()))
        .mapToLong(SourceStatus::statedLatenessMs)
        .findAny()
        .orElse(OF_LEDGERS);
  }

  /** That of an instance, by the node of its trigger. */
  public long of(Rule rule, int node) {
    return lower.isEmpty() || !(rule.trigger() instanceof Trigger.OnEvent)
        ? HIGHEST
        : Math.max(ofNode(node), ofRules.computeIfAbsent(rule, this::ofItsPlaces));
  }

  private long ofItsPlaces(Rule rule) {
    return rule.formula().atoms().mapToLong(atom -> ofPlace(atom.place())).max().orElse(OF_LEDGERS);
  }

  private long ofPlace(Place place) {
    return switch (place) {
      case Place.Named named -> ofPlaces.computeIfAbsent(named, this::ofItsMembers);
      case Place.Here _ -> OF_LEDGERS;
      case Place.Addressed _, Place.OfBound _ -> HIGHEST;
    };
  }

  private long ofItsMembers(Place.Named place) {
    return place.members().stream().mapToLong(this::ofNode).max().orElse(OF_LEDGERS);
  }

  private long ofNode(int node) {
    return ofNodes.getOrDefault(node, OF_LEDGERS);
  }
}
