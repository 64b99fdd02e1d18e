package obligo.cli.deploy;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import obligo.cli.cluster.Connection;
import obligo.client.Operator;
import obligo.client.Unavailable;
import obligo.node.deployment.ProcessSpec;
import obligo.node.report.ProcessReport;
import obligo.node.report.ReportJson;

/** Asks a process for its report. Another may answer at its address, such as its predecessor. */
record Reports(Connection cluster, Duration patience) {

  /** Why this very process does not run, or what {@code judge} finds wrong in its report. */
  Optional<String> complaintAbout(
      ProcessSpec process, Function<ProcessReport, Optional<String>> judge) {
    try {
      var operator = new Operator(cluster.only(process).withPatience(patience));
      var report = ReportJson.read(operator.get("/v1/process?counters=true"), ProcessReport.class);
      if (!report.name().equals(process.name())) {
        return Optional.of(report.name() + " answers at the address of " + process.name());
      } else if (report.generation() == null) {
        return Optional.of(process.name() + " runs an earlier release");
      } else if (report.generation() < process.generation()) {
        return Optional.of(process.name() + " still runs as it did before it was moved");
      } else if (report.generation() > process.generation()) {
        return Optional.of("this deployment file is from before " + process.name() + " was moved");
      }
      return judge.apply(report).map(what -> "at " + process.name() + ", " + what);
    } catch (Unavailable e) {
      return Optional.of(process.name() + " does not answer (" + e.getMessage() + ")");
    }
  }
}
