package obligo.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import obligo.cli.report.Traffic;
import obligo.client.Endpoints;
import obligo.client.Operator;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.ProcessSpec;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ProcessReport;
import obligo.node.report.ReportJson;
import obligo.node.security.Secrets;

/** A deployment's processes, as an operator reaches them. */
public final class Connection {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Deployment deployment;
  private final Endpoints any;

  /** The deployment's paths are absolute. */
  public Connection(Deployment deployment, String token) {
    this.deployment = deployment;
    // Log processes are listed last, and are the best to ask first: they hold the verdicts.
    Endpoints plain = Endpoints.of(urls(deployment.processes().reversed()), token);
    this.any =
        deployment.settings().clientTls()
            ? plain.trusting(Secrets.of(deployment).authorityCertificate())
            : plain;
  }

  public static Connection to(DataFolder folder) throws IOException {
    return new Connection(folder.deployment(), folder.token());
  }

  public Deployment deployment() {
    return deployment;
  }

  /** Every process, for a request that any of them can answer. */
  public Endpoints any() {
    return any;
  }

  public Endpoints only(ProcessSpec process) {
    return any.at(urls(List.of(process)));
  }

  /** Where a node's ledger sends its batches, or where a hub's partition is read. */
  public Endpoints replicasOf(int participant) {
    return any.at(urls(deployment.seats(participant).stream().map(deployment::process).toList()));
  }

  /** All that the processes have sent each other since they started. */
  public Traffic traffic() {
    return deployment.processes().parallelStream()
        .map(this::sentBy)
        .reduce(Traffic.ZERO, Traffic::plus);
  }

  /**
   * Waits until all that is saved has been judged and logged, for as long as that comes closer.
   *
   * @param watchdog runs now and then, and throws to give up
   */
  public void awaitSettled(Runnable watchdog) throws InterruptedException {
    var operator = new Operator(any.withPatience(PATIENCE));
    String before = "";
    long deadline = 0;
    while (true) {
      watchdog.run();
      String now = operator.get("/v1/status");
      if (ReportJson.read(now, ClusterStatus.class).settled()) {
        return;
      } else if (!now.equals(before)) {
        before = now;
        deadline = System.nanoTime() + PATIENCE.toNanos();
      } else if (System.nanoTime() > deadline) {
        throw new IllegalStateException("the cluster has stopped making progress");
      }
      Thread.sleep(BETWEEN_LOOKS);
    }
  }

  private Traffic sentBy(ProcessSpec process) {
    String text = new Operator(only(process)).get("/v1/process?counters=true");
    return Traffic.of(ReportJson.read(text, ProcessReport.class));
  }

  private List<?> urls(List<ProcessSpec> processes) {
    return processes.stream().map(process -> process.url(deployment.settings())).toList();
  }
}
