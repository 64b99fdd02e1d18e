package obligo.language;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Which rules of a partition's versions an operator has given up: see {@link Rulebook.Version}. A
 * rule is named by its version and its place in that. Asking may compile the later versions.
 */
public final class Abandonments {
  /** The evidence of an instance that was given up. */
  public static final String REASON = "an operator abandoned the rule's open instances";

  /** By version, the sorted names of the rules that it changes or removes. */
  private final Map<Integer, String[]> ended = new HashMap<>();

  /** By a rule's name, the versions that abandon it. */
  private final Map<String, List<Rulebook.Version>> abandonedBy = new HashMap<>();

  private Rulebook rulebook;
  private int newest;

  public Abandonments(Rulebook rulebook) {
    this.rulebook = rulebook;
    rulebook.versions().forEach(this::note);
  }

  /** Learns of the versions that have been added. */
  public void follow(Rulebook longer) {
    longer.versions().stream().skip(rulebook.version()).forEach(this::note);
    rulebook = longer;
  }

  /** The newest version that abandons any rule, or 0. */
  public int newest() {
    return newest;
  }

  /** Whether the instances that an owner starts in this epoch are given up. */
  public boolean isAbandoned(Rulebook.Version version, int rule, int owner, long epoch) {
    return version.number() < newest && isAbandoned(version, rule, it -> !it.spares(owner, epoch));
  }

  /**
   * Whether its instances are given up, but for those that are {@linkplain Circumstances spared}.
   */
  public boolean isAbandoned(Rulebook.Version version, int rule) {
    return isAbandoned(version, rule, _ -> true);
  }

  private boolean isAbandoned(Rulebook.Version version, int rule, Predicate<Circumstances> covers) {
    if (version.number() >= newest) {
      return false;
    }
    String name = version.ruleName(rule);
    for (Rulebook.Version asking : abandonedBy.getOrDefault(name, List.of())) {
      if (lastEpochOf(version, rule) < asking.start() && covers.test(asking.circumstances())) {
        return true;
      }
    }
    return false;
  }

  /** The last epoch before a rule is changed or removed, or else {@code FOREVER}. */
  public long lastEpochOf(Rulebook.Version version, int number) {
    String name = version.ruleName(number);
    for (Rulebook.Version later :
        rulebook.versions().subList(version.number(), rulebook.version())) {
      String[] names = ended.computeIfAbsent(later.number(), this::endedBy);
      if (Arrays.binarySearch(names, name) >= 0) {
        return later.start() - 1;
      }
    }
    return FOREVER;
  }

  private String[] endedBy(int version) {
    Map<String, Rule> successors = rulebook.version(version).ruleSet().rulesByName();
    return rulebook.version(version - 1).ruleSet().rules().stream()
        .filter(
            rule -> {
              Rule successor = successors.get(rule.name());
              return successor == null || !successor.meansTheSameAs(rule);
            })
        .map(rule -> rule.name().intern())
        .sorted()
        .toArray(String[]::new);
  }

  /**
   * A partition that has lost a version has also lost which instances were open at the time. Those
   * that it has open now may have been met or broken, so it must give up none of them.
   */
  private void note(Rulebook.Version version) {
    if (version.isAdopted()) {
      return;
    }
    for (String rule : version.abandoned()) {
      abandonedBy.computeIfAbsent(rule, _ -> new ArrayList<>()).add(version);
      newest = version.number();
    }
  }
}
