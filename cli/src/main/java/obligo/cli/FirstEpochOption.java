package obligo.cli;

import java.time.Instant;
import obligo.language.RuleSet;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.EpochOffset;
import obligo.node.deployment.Timetable;
import obligo.sources.settings.Sources;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option {@code --first-epoch}. */
public final class FirstEpochOption {
  @Option(
      names = "--first-epoch",
      paramLabel = "N",
      description =
          "The epoch at which every node begins: a number; or \"now\" or a time, for epochs that count from 1970. Default: 0, but with sources the present, or a trace's start.")
  @Nullable String given;

  /**
   * Decides the first instances that look back or read a state, which are otherwise undecided. It
   * is off because those verdicts are false if the watched system ran before the first epoch
   * (journal/bugs/w54-the-time-before-the-first-epoch.md). Turn it on if the system starts with the
   * cluster.
   */
  @Option(
      names = "--no-past",
      description =
          "Nothing happened before the first epoch, and all states start off. By default that time is unknown.")
  boolean noPast;

  /**
   * The epoch of a number begins now, and that of a time at that time. With sources, {@code now} is
   * the default, which is fixed only once the cluster is made.
   */
  Timetable ofANewCluster(WorkloadFolder workload) {
    RuleSet rules = workload.ruleSet();
    boolean isDefault = "now".equals(given) && !Sources.of(workload).isEmpty();
    var from1970 = new Timetable(isDefault ? 0 : epoch(rules), 0, !noPast);
    return isNumber()
        ? from1970.beginningAt(System.currentTimeMillis(), rules.epochMillis())
        : from1970;
  }

  /** For a run through a trace. */
  public EpochOffset offset(RuleSet rules) {
    return new EpochOffset(epoch(rules), !noPast);
  }

  /** For a cluster that is resumed. The command that started it also resumes it. */
  EpochOffset resuming(EpochOffset born, RuleSet rules) {
    if (noPast && born.pastEpochs() > 0) {
      throw new BadInput(
          "this cluster was born without --no-past; keep that, or use another --data");
    }
    return isNumber() ? new EpochOffset(epoch(rules), born.hasPast()) : born;
  }

  private long epoch(RuleSet rules) {
    if (given == null) {
      return 0;
    } else if (isNumber()) {
      return Long.parseLong(given);
    }
    Instant time =
        given.equals("now")
            ? Instant.now()
            : TypedTime.parse("--first-epoch, if not a number or now,", given);
    return Sources.timesOf(rules).epochAt(time.toEpochMilli());
  }

  private boolean isNumber() {
    return given != null && given.matches("[-+]?[0-9]{1,18}");
  }
}
