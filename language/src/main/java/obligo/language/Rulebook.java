package obligo.language;

import java.util.List;
import java.util.stream.Stream;
import obligo.model.Schema;

/**
 * Every rule set that has been in force, oldest first. They share their nodes and their
 * declarations, and differ in rules and groups.
 */
public record Rulebook(List<Version> versions) {
  /**
   * A rule set, which starts the instances of the epochs from {@code start} to the next version.
   *
   * @param number counts from 1
   * @param notice no owner gets to this epoch without knowing the version. It is before {@code
   *     start} if journals must begin to keep more
   */
  public record Version(int number, long notice, long start, RuleSet ruleSet) {}

  public static Rulebook of(RuleSet first) {
    return new Rulebook(List.of(new Version(1, 0, 0, first)));
  }

  /** This book with one more version, which must start after the last one does. */
  public Rulebook extend(long notice, long start, RuleSet next) {
    Version version = new Version(version() + 1, notice, start, next);
    return new Rulebook(Stream.concat(versions.stream(), Stream.of(version)).toList());
  }

  /** The number of the newest version, which may not be in force yet. */
  public int version() {
    return versions.size();
  }

  public Version version(int number) {
    return versions.get(number - 1);
  }

  public Version inForceAt(long epoch) {
    int last = versions.size() - 1;
    while (versions.get(last).start() > epoch) {
      last--;
    }
    return versions.get(last);
  }

  public Schema schema() {
    return versions.getFirst().ruleSet().schema();
  }
}
