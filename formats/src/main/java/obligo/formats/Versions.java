package obligo.formats;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.formats.VerdictFrame.Version;
import obligo.model.BadInput;
import obligo.model.Epochs;

/** The versions heard of so far, which give rule numbers their names. Threads may share one. */
public final class Versions {
  private volatile Version[] newestFirst = {};

  public static Versions of(Version... versions) {
    Versions all = new Versions();
    Arrays.stream(versions).forEach(all::add);
    return all;
  }

  /** Adds a version. If it {@linkplain #replaces replaces} one, the later ones go too. */
  public synchronized void add(Version version) {
    if (replaces(version)) {
      dropAfter(version.number());
    }
    newestFirst =
        Stream.concat(
                Stream.of(version),
                Arrays.stream(newestFirst).filter(old -> old.number() != version.number()))
            .sorted(Comparator.comparingInt(Version::number).reversed())
            .toArray(Version[]::new);
  }

  public boolean has(Version version) {
    return Arrays.asList(newestFirst).contains(version);
  }

  /** Whether another version has this one's number, which means that a restore has undone it. */
  public boolean replaces(Version version) {
    return Arrays.stream(newestFirst)
        .anyMatch(old -> old.number() == version.number() && !old.equals(version));
  }

  /**
   * Whether verdicts show that a restore has undone the versions after this one, which is the last
   * that came before them. A stream tells of a version before any verdict of its epochs.
   */
  public boolean areUndoneAfter(int number, VerdictBlock block) {
    long start = Epochs.FOREVER;
    for (Version version : newestFirst) {
      if (version.number() <= number) {
        break;
      }
      start = version.start();
    }
    return start != Epochs.FOREVER && block.newestEpoch() >= start;
  }

  public synchronized void dropAfter(int number) {
    newestFirst =
        Arrays.stream(newestFirst).filter(old -> old.number() <= number).toArray(Version[]::new);
  }

  /** The one that names the most nodes. An event may name a node that its own version lacks. */
  public Optional<Version> withMostNodes() {
    return Arrays.stream(newestFirst).max(Comparator.comparingInt(it -> it.nodes().size()));
  }

  public Optional<Version> newest() {
    return Arrays.stream(newestFirst).findFirst();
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
