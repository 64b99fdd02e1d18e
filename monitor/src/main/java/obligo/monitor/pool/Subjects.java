package obligo.monitor.pool;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import obligo.language.Place;
import obligo.monitor.logic.Term;
import obligo.monitor.logic.Terms;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Probe;
import obligo.monitor.plan.Question;
import obligo.monitor.plan.Strand;
import org.jspecify.annotations.Nullable;

/** Which strands of each version can be pooled. */
public final class Subjects {
  private static final int LEAST_MEMBERS = 3;

  /** A pool keeps its past in memory only. */
  private static final int LONGEST_LOOK_BACK = 128;

  private final Plans plans;
  private final Map<Integer, IdentityHashMap<Strand, Subject>> byVersion = new HashMap<>();

  public Subjects(Plans plans) {
    this.plans = plans;
  }

  public boolean canBePooled(int version, Strand strand) {
    return of(version).containsKey(strand);
  }

  @Nullable Subject of(Question question) {
    return of(question.version()).get(question.strand());
  }

  /** In the order of their names. */
  List<Subject> all(int version) {
    return of(version).values().stream().sorted(comparingInt(each -> each.name.probe())).toList();
  }

  /** Null if the name is of a version that has not reached us, or is still being compiled. */
  @Nullable Subject named(Subject.Name name) {
    return name.version() > plans.latestVersion() - (plans.areReady() ? 0 : 1)
        ? null
        : all(name.version()).stream()
            .filter(each -> each.name.equals(name))
            .findAny()
            .orElse(null);
  }

  private IdentityHashMap<Strand, Subject> of(int version) {
    return byVersion.computeIfAbsent(version, _ -> find(plans.version(version)));
  }

  private static IdentityHashMap<Strand, Subject> find(Plan plan) {
    BitSet byNode = new BitSet();
    plan.rules().forEach(rule -> markCountedByNode(rule.term(), byNode));
    IdentityHashMap<Strand, Subject> subjects = new IdentityHashMap<>();
    plan.probes().stream()
        .filter(probe -> !probe.strand().key().isEmpty())
        .collect(groupingBy(Probe::strand))
        .forEach(
            (strand, probes) -> {
              if (hasManyNodes(strand.place())
                  && probes.stream()
                      .noneMatch(
                          probe ->
                              byNode.get(probe.id()) || probe.need().first() < -LONGEST_LOOK_BACK)
                  && hasOneKeyForEachType(probes)) {
                subjects.put(strand, new Subject(plan, probes));
              }
            });
    return subjects;
  }

  private static boolean hasManyNodes(Place place) {
    return switch (place) {
      case Place.Named group -> group.members().size() >= LEAST_MEMBERS;
      case Place.Addressed _ -> true;
      case Place.Here _ -> false;
    };
  }

  /** A pool does not say which member an event came from, so it cannot count nodes. */
  private static void markCountedByNode(Term term, BitSet probes) {
    Terms.mapClaims(
        term,
        claim -> {
          switch (claim) {
            case Term.Count _ -> {}
            case Term.Nodes nodes -> probes.set(nodes.probe());
            case Term.Future future ->
                List.of(future.operands().hold(), future.operands().goal())
                    .forEach(side -> markCountedByNode(side, probes));
            case Term.Since(var sides, _, _, _) ->
                List.of(sides.hold(), sides.goal())
                    .forEach(side -> markCountedByNode(side, probes));
          }
          return claim;
        });
  }

  private static boolean hasOneKeyForEachType(List<Probe> probes) {
    var indexes =
        probes.stream().map(probe -> ((Probe.Events) probe.target()).index()).collect(toSet());
    return indexes.stream().map(index -> index.eventType()).distinct().count() == indexes.size();
  }
}
