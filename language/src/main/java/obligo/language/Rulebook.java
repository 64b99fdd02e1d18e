package obligo.language;

import java.util.List;
import java.util.stream.Stream;
import obligo.model.Schema;

/**
 * Every rule set that has been in force, oldest first. They share their nodes and their
 * declarations, and differ in rules and groups.
 */
public record Rulebook(List<Edition> editions) {
  /**
   * A rule set, which starts the instances of the epochs from {@code start} to the next edition.
   *
   * @param version counts from 1
   * @param notice no owner gets to this epoch without knowing the edition. It is before {@code
   *     start} if journals must begin to keep more
   */
  public record Edition(int version, long notice, long start, RuleSet ruleSet) {}

  public static Rulebook of(RuleSet first) {
    return new Rulebook(List.of(new Edition(1, 0, 0, first)));
  }

  /** This book with one more edition, which must start after the last one does. */
  public Rulebook extend(long notice, long start, RuleSet next) {
    Edition edition = new Edition(version() + 1, notice, start, next);
    return new Rulebook(Stream.concat(editions.stream(), Stream.of(edition)).toList());
  }

  /** The version of the newest edition, which may not be in force yet. */
  public int version() {
    return editions.size();
  }

  public Edition edition(int version) {
    return editions.get(version - 1);
  }

  public Edition inForceAt(long epoch) {
    int last = editions.size() - 1;
    while (editions.get(last).start() > epoch) {
      last--;
    }
    return editions.get(last);
  }

  public Schema schema() {
    return editions.getFirst().ruleSet().schema();
  }
}
