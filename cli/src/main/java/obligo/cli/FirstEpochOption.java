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

  public EpochOffset orElse(EpochOffset usual) {
    if (given == null) {
      return usual;
    } else if (isNow()) {
      return new EpochOffset(System.currentTimeMillis() / Tuning.DEFAULT.epochMs());
    }
    try {
      return new EpochOffset(Long.parseLong(given));
    } catch (NumberFormatException e) {
      throw new BadInput("--first-epoch takes a number, or the word now", e);
    }
  }

  boolean isNow() {
    return "now".equals(given);
  }
}
