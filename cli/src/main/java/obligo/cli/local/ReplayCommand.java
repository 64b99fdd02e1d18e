package obligo.cli.local;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import obligo.cli.ClusterOptions;
import obligo.cli.Subcommand;
import obligo.cli.UsersFolder;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.Feed;
import obligo.cli.cluster.LocalCluster;
import obligo.cli.report.Report;
import obligo.cli.report.Traffic;
import obligo.client.Subscriber;
import obligo.formats.VerdictQuery;
import obligo.language.WorkloadFolder;
import obligo.model.Epochs;
import obligo.node.baseline.Baseline;
import obligo.node.baseline.TraceBaseline;
import obligo.node.deployment.IngestLimits;
import obligo.node.deployment.Settings;
import obligo.sources.settings.Sources;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo replay}. */
@Command(
    name = "replay",
    description = "Run a folder's trace through real processes, and print every verdict.",
    footer = {"", "Example:", "  ./obligo replay examples/response --pace --report report.json"})
public final class ReplayCommand implements Subcommand {
  @Parameters(paramLabel = "FOLDER", description = "Holds topology.json, the rules and trace/.")
  Path folder = Path.of("");

  @Option(names = "--pace", description = "Send one epoch every 100 ms.")
  boolean pace;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      description =
          "Write the traffic of the whole run here, start-up and close included. With --pace, also that of its steady part.")
  @Nullable Path reportFile;

  @Mixin ClusterOptions options = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    WorkloadFolder workload = UsersFolder.load(folder);
    Sources.requireNone(workload, "replay");
    if (reportFile != null) {
      Report.requireWritable(reportFile);
    }
    // A trace is history, so no epoch of it is too far ahead.
    IngestLimits limits = IngestLimits.DEFAULT.with(IngestLimits.Limit.MAX_LEAD_EPOCHS, Epochs.MAX);
    Settings settings = options.settings(Settings.DEFAULT.withLimits(limits), workload);
    var lines = new LineCounter(System.out);
    var steady = new SteadyPart();
    Traffic traffic;
    try (var cluster =
        LocalCluster.startTemporary(workload, settings, options.busyNodes(workload.topology()))) {
      Connection connection = cluster.connection();
      List<Integer> nodes = IntStream.range(0, workload.topology().nodes().size()).boxed().toList();
      new Feed(connection, workload, pace, true)
          .run(
              nodes,
              cluster::requireAlive,
              clock -> {
                if (pace && reportFile != null) {
                  steady.start(clock, connection::traffic);
                }
              });
      steady.stop();
      connection.awaitSettled(cluster::requireAlive);
      traffic = connection.traffic();
      try (var subscriber = new Subscriber(connection.any(), VerdictQuery.ALL)) {
        subscriber.printTo(lines);
      }
    }
    if (reportFile != null) {
      List<Map<Long, Baseline>> baselines = TraceBaseline.byEpoch(workload);
      var whole =
          new Report(settings.journal(), lines.count, TraceBaseline.sum(baselines), traffic);
      Optional<Report> part = steady.report(settings.journal(), baselines);
      whole.save(reportFile, part);
      System.err.println("whole run:   " + whole.shares());
      part.ifPresent(report -> System.err.println("steady part: " + report.shares()));
    }
    return 0;
  }

  private static final class LineCounter extends FilterOutputStream {
    long count;

    LineCounter(OutputStream out) {
      super(out);
    }

    @Override
    public void write(int oneByte) throws IOException {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int i = offset; i < offset + length; i++) {
        count += bytes[i] == '\n' ? 1 : 0;
      }
      out.write(bytes, offset, length);
    }
  }
}
