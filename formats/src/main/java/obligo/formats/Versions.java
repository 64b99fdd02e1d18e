package obligo.formats;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.Stream;
import obligo.formats.VerdictFrame.Version;
import obligo.model.BadInput;

/** The versions heard of so far, which give rule numbers their names. Threads may share one. */
public final class Versions {
  private volatile Version[] newestFirst = {};

  public static Versions of(Version... versions) {
    Versions all = new Versions();
    Arrays.stream(versions).forEach(all::add);
    return all;
  }

  /** Adds a version, or replaces the one of its number. */
  public synchronized void add(Version version) {
    newestFirst =
        Stream.concat(
                Stream.of(version),
                Arrays.stream(newestFirst).filter(old -> old.number() != version.number()))
            .sorted(Comparator.comparingInt(Version::number).reversed())
            .toArray(Version[]::new);
  }

  public Version inForceAt(long epoch) {
    for (Version version : newestFirst) {
      if (version.start() <= epoch) {
        return version;
      }
    }
    throw new BadInput("no rules are known for epoch " + epoch);
  }

  public String ruleName(int rule, long epoch) {
    return inForceAt(epoch).rules().get(rule);
  }
}
