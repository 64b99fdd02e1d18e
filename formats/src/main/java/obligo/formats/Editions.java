package obligo.formats;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.Stream;
import obligo.formats.VerdictFrame.Edition;
import obligo.model.BadInput;

/** The editions heard of so far, which give rule numbers their names. Threads may share one. */
public final class Editions {
  private volatile Edition[] newestFirst = {};

  public static Editions of(Edition... editions) {
    Editions all = new Editions();
    Arrays.stream(editions).forEach(all::add);
    return all;
  }

  /** Adds an edition, or replaces the one of its version. */
  public synchronized void add(Edition edition) {
    newestFirst =
        Stream.concat(
                Stream.of(edition),
                Arrays.stream(newestFirst).filter(old -> old.version() != edition.version()))
            .sorted(Comparator.comparingInt(Edition::version).reversed())
            .toArray(Edition[]::new);
  }

  public Edition inForceAt(long epoch) {
    for (Edition edition : newestFirst) {
      if (edition.start() <= epoch) {
        return edition;
      }
    }
    throw new BadInput("no rules are known for epoch " + epoch);
  }

  public String ruleName(int rule, long epoch) {
    return inForceAt(epoch).rules().get(rule);
  }
}
