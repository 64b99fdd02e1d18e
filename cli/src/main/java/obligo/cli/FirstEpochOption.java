package obligo.cli;

import obligo.model.BadInput;
import obligo.model.EpochOffset;
import obligo.monitor.Tuning;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option {@code --first-epoch}. */
public final class FirstEpochOption {
  @Option(
      names = "--first-epoch",
      paramLabel = "N",
      description =
          "The epoch at which every ledger begins: 0 by default, or \"now\" for Unix time in tenths of a second.")
  @Nullable String given;

  /**
   * Decides the first instances that look back or read a state, which are otherwise undecided. It
   * is off because those verdicts are false if the watched system ran before the first epoch
   * (journal/w54-the-time-before-the-first-epoch.md). Turn it on if the system starts with the
   * cluster.
   */
  @Option(
      names = "--no-past",
      description =
          "Nothing happened before the first epoch, and all states start off. By default that time is unknown.")
  boolean noPast;

  /** For a new cluster, or for a run through a trace. */
  public EpochOffset offset() {
    return new EpochOffset(epochOr(0), !noPast);
  }

  /** For a cluster that is resumed. The command that started it also resumes it. */
  EpochOffset resuming(EpochOffset born) {
    if (noPast && born.pastEpochs() > 0) {
      throw new BadInput(
          "this cluster was born without --no-past; keep that, or use another --data");
    }
    return isNow() ? born : new EpochOffset(epochOr(born.firstEpoch()), born.hasPast());
  }

  private long epochOr(long usual) {
    if (given == null) {
      return usual;
    } else if (isNow()) {
      return System.currentTimeMillis() / Tuning.DEFAULT.epochMs();
    }
    try {
      return Long.parseLong(given);
    } catch (NumberFormatException e) {
      throw new BadInput("--first-epoch takes a number, or the word now", e);
    }
  }

  private boolean isNow() {
    return "now".equals(given);
  }
}
