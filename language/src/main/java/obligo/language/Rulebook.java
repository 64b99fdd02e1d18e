package obligo.language;

import java.util.List;
import java.util.stream.Stream;
import obligo.model.Deferred;
import obligo.model.Schema;

/**
 * Every rule set that has been in force, oldest first. They share their nodes and states, and each
 * has the events of the one before, under the same numbers.
 */
public record Rulebook(List<Version> versions) {
  /**
   * A rule set, which starts the instances of the epochs from {@code start} to the next version.
   *
   * @param number counts from 1
   * @param notice no owner gets to this epoch without knowing the version. It is before {@code
   *     start} if journals must begin to keep more
   */
  public record Version(int number, long notice, long start, Deferred<RuleSet> compilation) {
    /** This may take a while before the start, so only a spare thread should ask then. */
    public RuleSet ruleSet() {
      return compilation.get();
    }
  }

  public static Rulebook of(RuleSet first) {
    return new Rulebook(List.of(new Version(1, 0, 0, Deferred.of(first))));
  }

  /**
   * This book with one more version, which must start after the last one does.
   *
   * @param change the bytes of an {@link Amendment} from the last one
   * @throws obligo.model.BadInput if they are damaged
   */
  public Rulebook extend(long notice, long start, byte[] change) {
    Deferred<RuleSet> next = Amendment.read(change, this::compileAll);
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

  /** Oldest first, so that a long history needs no deep recursion. Returns the newest. */
  private RuleSet compileAll() {
    versions.forEach(Version::ruleSet);
    return versions.getLast().ruleSet();
  }

  /** The events that every version has. */
  public Schema firstSchema() {
    return versions.getFirst().ruleSet().schema();
  }
}
