package obligo.testbed.load;

import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import obligo.cli.report.Report;
import obligo.cli.report.Traffic;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Settings.JournalMode;
import obligo.node.link.Costs;
import obligo.testbed.load.Meter.Flow;
import obligo.testbed.load.Meter.Tally;
import obligo.testbed.workload.Sizing;

/** Runs a workload in virtual time, and says where its bytes and its work go. */
public final class TrafficStudy {
  /** A command goes to two followers, and each replies. */
  private static final int FOLLOWERS = 2;

  private final Load load;
  private final LoadRun run;
  private final double seconds;
  private final PrintStream out;

  private TrafficStudy(Load load, Settings settings, PrintStream out) {
    this.load = load;
    this.run = new LoadRun(load, settings, /* parallel= */ true);
    this.seconds = (double) (load.epochs() - LoadRun.WARMUP_EPOCHS) / Sizing.EPOCHS_PER_SECOND;
    this.out = out;
  }

  /** The seconds of the sizing come after a warm-up. */
  public static TrafficStudy of(Sizing steady, Strain strain, Settings settings, PrintStream out) {
    return new TrafficStudy(new MeridianLoad(steady, strain), settings, out);
  }

  /** The first epochs of the trace are the warm-up. */
  public static TrafficStudy of(
      WorkloadFolder folder, long seed, Settings settings, PrintStream out) throws IOException {
    return new TrafficStudy(new FolderLoad(folder, seed), settings, out);
  }

  /** Returns how many verdicts were amiss. */
  public long run(PrintStream progress) {
    int epochs = load.epochs();
    run.run(epoch -> progress.printf("\repoch %d of %d", epoch + 1, epochs));
    progress.println();
    List<String> loads = Loads.table(run, load, seconds);
    run.finish();
    Load.Marks marks = load.marks();
    print(
        "%d nodes and %d hubs; %,d events in %.0f s after warm-up, %.1f central bytes each",
        run.layout().nodes(),
        run.layout().partitions(),
        run.baseline().events(),
        seconds,
        (double) run.baseline().centralBytes() / run.baseline().events());
    printFlows();
    print("shares:   %s, with the log's copies estimated", report(marks).shares());
    print("%s", marks.summary());
    loads.forEach(out::println);
    return marks.wrong();
  }

  private void printFlows() {
    print("%-14s %10s %14s %12s %9s", "", "packets/s", "payload/event", "bytes/event", "share");
    double events = run.baseline().events();
    for (Flow flow : Flow.values()) {
      Tally tally = run.meter().of(flow);
      print(
          "%-14s %,10.0f %14.3f %12.3f %8.2f%%",
          flow.name().toLowerCase(Locale.ROOT).replace('_', ' '),
          tally.packets / seconds,
          tally.payloadBytes / events,
          tally.bytes() / events,
          100.0 * tally.bytes() / run.baseline().centralBytes());
    }
  }

  private Report report(Load.Marks marks) {
    Tally proposals = run.meter().of(Flow.PROPOSALS);
    long copyBytes =
        FOLLOWERS * (proposals.bytes() + proposals.packets * Costs.BY_CONNECTION_BYTES);
    Traffic traffic =
        Flow.MONITORING.stream()
            .map(run.meter()::of)
            .map(tally -> new Traffic(tally.packets, tally.bytes(), 0))
            .reduce(new Traffic(2 * FOLLOWERS * proposals.packets, 0, copyBytes), Traffic::plus);
    return new Report(JournalMode.LOCAL, marks.instances(), run.baseline(), traffic);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
  private void print(String format, Object... values) {
    out.printf(Locale.ROOT, format + "%n", values);
  }
}
