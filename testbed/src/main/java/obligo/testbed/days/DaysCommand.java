package obligo.testbed.days;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import obligo.cli.Subcommand;
import obligo.cli.cluster.DataFolder;
import obligo.cli.cluster.LocalCluster;
import obligo.language.RuleFile;
import obligo.language.Rules;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.Epochs;
import obligo.node.deployment.IngestLimits;
import obligo.node.deployment.Settings;
import obligo.testbed.bench.drive.Crew;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ./obligo bench days}. */
@Command(
    name = "days",
    description = {
      "Run meridian-days on real processes , and check every verdict.",
      "It sends 25 days of open holds unpaced, goes on in real time, kills the busiest owner and"
          + " settler, and then lets every deadline pass."
    },
    footer = {"", "Example:", "  ./obligo bench days --nodes 4 --holds 1000000"})
public final class DaysCommand implements Subcommand {
  /** Each verdict is checked as it comes, and the stores need the disk. */
  private static final long KEPT_VERDICTS_MIB = 512;

  @Option(names = "--nodes", description = "Default: ${DEFAULT-VALUE}.")
  int nodes = 12;

  @Option(
      names = "--holds",
      description = "In the first region's history. Default: ${DEFAULT-VALUE}.")
  int holds = 1_000_000;

  @Option(names = "--holds-an-epoch", description = "In that history. Default: ${DEFAULT-VALUE}.")
  int holdsAnEpoch = 500;

  @Option(names = "--history-epochs", description = "Its length. Default: 25 days.")
  long historyEpochs = 25 * DaysRule.EPOCHS_A_DAY;

  @Option(
      names = "--rate",
      description = "Its holds a second afterwards. Default: ${DEFAULT-VALUE}.")
  int rate = 5000;

  @Option(names = "--seconds", description = "Of calm. Default: ${DEFAULT-VALUE}.")
  int seconds = 30;

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--families",
      split = ",",
      paramLabel = "FAMILY",
      description = "Of rules: prompt, response, absence, velocity, duplicate. Default: all.")
  List<DaysRule.Family> families = List.of();

  @Option(names = "--no-kills", description = "Leave out the failovers.")
  boolean isCalm;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Keep the cluster's data and logs here. By default they are deleted.")
  @Nullable Path data;

  @Option(
      names = "--no-rehearsal",
      description = "Treat no process as busy, so that the cluster starts in seconds.")
  boolean isPlain;

  @Option(
      names = "--write",
      paramLabel = "FOLDER",
      description = "Run nothing, and write the workload and its verdicts for backtest or replay.")
  @Nullable Path written;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodes < 3 || holds < 0 || holdsAnEpoch < 3 || rate < 30 || seconds < 1) {
      throw new BadInput(
          "at least 3 --nodes, 0 --holds, 3 --holds-an-epoch, a --rate of 30 and 1 --seconds are needed");
    } else if (historyEpochs < 1 || historyEpochs > 100 * DaysRule.EPOCHS_A_DAY) {
      throw new BadInput("--history-epochs must be from 1 epoch to 100 days");
    } else if (data != null && new DataFolder(data).holdsCluster()) {
      throw new BadInput(data + " holds a cluster already; use another --data");
    }
    int liveS = DaysRun.WARM_UP_S + seconds + (isCalm ? 0 : 2 * DaysRun.FAILOVER_S);
    var days =
        new MeridianDays(
            new MeridianDays.Size(
                nodes,
                historyEpochs,
                holds / holdsAnEpoch,
                holdsAnEpoch,
                10 * liveS,
                rate / 10,
                seed),
            DaysRule.of(
                families.isEmpty() ? EnumSet.allOf(DaysRule.Family.class) : Set.copyOf(families)));
    if (written != null) {
      DaysFolder.write(days, written);
      return 0;
    }
    try (LocalCluster cluster = start(days);
        var run = new DaysRun(days, cluster);
        var crew = new Crew()) {
      crew.start("restarts", () -> restartWhatEnds(cluster));
      return run.play(seconds, isCalm ? List.of() : List.of(0, days.regions())) ? 0 : 1;
    }
  }

  private LocalCluster start(MeridianDays days) throws IOException, InterruptedException {
    String text = days.rulesText();
    var folder =
        new WorkloadFolder(
            Path.of("meridian-days"),
            List.of(new RuleFile("rules.obl", text)),
            Rules.compile(text, days.topology()));
    Settings settings =
        Settings.DEFAULT
            .withVerdictRetentionMib(KEPT_VERDICTS_MIB)
            .withLimits(
                IngestLimits.DEFAULT
                    .with(IngestLimits.Limit.MAX_LEAD_EPOCHS, Epochs.MAX)
                    .with(
                        IngestLimits.Limit.MAX_EPOCH_EVENTS,
                        Math.max(holdsAnEpoch, IngestLimits.DEFAULT.maxEpochEvents())));
    List<String> names = days.topology().nodes();
    Set<String> busy = isPlain ? Set.of() : Set.of(names.getFirst(), names.get(days.regions()));
    return data == null
        ? LocalCluster.startTemporary(folder, settings, busy)
        : LocalCluster.start(folder, data, settings, busy);
  }

  private static void restartWhatEnds(LocalCluster cluster) throws InterruptedException {
    try {
      cluster.watch(/* restart= */ true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
