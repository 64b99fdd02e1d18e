package obligo.kafka;

import static java.util.stream.Collectors.toMap;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import obligo.client.Operator;
import obligo.formats.Json;
import obligo.formats.TopologyJson;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.RuleSetJson;
import obligo.language.Rules;
import obligo.model.Field;
import obligo.model.Schema;

/** Asks the cluster what its verdicts rest on, which a restore may undo. */
final class RuleBases {
  private static final int MOST_VERSIONS = 256;
  private static final long BETWEEN_QUESTIONS_NANOS = 500_000_000;

  /** Stands for the types of a version after which more were declared, perhaps during its time. */
  private static final int UNSETTLED = -1;

  /**
   * @param types how many types of event were declared. Only those take an index
   * @param meaning a hash of what the rule asks
   */
  record Basis(int types, int meaning) {
    boolean givesTheIndexesOf(Basis other) {
      return types != UNSETTLED && types == other.types;
    }
  }

  private record Version(Schema events, Map<String, Integer> meanings) {}

  private final SequencedMap<Integer, Version> versions = new LinkedHashMap<>();
  private final IntFunction<RuleSet> rules;
  private final IntSupplier declaredTypes;
  private int newestTypes;
  private long askedNanos = System.nanoTime() - BETWEEN_QUESTIONS_NANOS;

  RuleBases(IntFunction<RuleSet> rules, IntSupplier declaredTypes) {
    this.rules = rules;
    this.declaredTypes = declaredTypes;
  }

  static RuleBases of(Supplier<Operator> cluster) {
    return new RuleBases(
        number -> {
          Json version = Json.parse(cluster.get().get("/v1/rules/" + number));
          return Rules.compile(
              RuleSetJson.sources(version), TopologyJson.from(version.get("topology")));
        },
        () -> cluster.get().vocabulary().schema().types().size());
  }

  Basis of(String rule, int number) {
    if (System.nanoTime() - askedNanos >= BETWEEN_QUESTIONS_NANOS) {
      newestTypes = Math.max(newestTypes, declaredTypes.getAsInt());
      askedNanos = System.nanoTime();
    }
    Version version = version(number);
    int types = version.events.types().size();
    return new Basis(
        types >= newestTypes ? types : UNSETTLED, version.meanings.getOrDefault(rule, 0));
  }

  /** A hash of the names of the fields that a type has in a version. */
  int fieldsOf(String type, int number) {
    return eventsOf(number)
        .type(type)
        .map(it -> it.fields().stream().map(Field::name).toList().hashCode())
        .orElse(0);
  }

  Schema eventsOf(int number) {
    return version(number).events;
  }

  private Version version(int number) {
    Version version = versions.computeIfAbsent(number, this::load);
    if (versions.size() > MOST_VERSIONS) {
      versions.pollFirstEntry();
    }
    return version;
  }

  private Version load(int number) {
    RuleSet set = rules.apply(number);
    return new Version(
        set.schema(),
        set.rules().stream()
            .collect(toMap(Rule::name, it -> (it.trigger() + " " + it.formula()).hashCode())));
  }
}
