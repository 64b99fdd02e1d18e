package obligo.cli.deploy;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.cli.Subcommand;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.client.Operator;
import obligo.client.Unavailable;
import obligo.model.BadInput;
import obligo.node.deployment.ProcessSpec;
import obligo.node.report.MissingVerdicts;
import obligo.node.report.ReportJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ./obligo accept-loss}. */
@Command(
    name = "accept-loss",
    description = {
      "Let the journals and the parts of the log that have lost data go on. ./obligo status names them.",
      "A journal's ledger must then send those epochs again, or end them as a gap."
    },
    footer = {"", "Example:", "  ./obligo accept-loss --data cluster --yes"})
public final class AcceptLossCommand implements Subcommand {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's folder.")
  Path data = Path.of("");

  @Option(names = "--yes", description = "Confirm that the lost disks will not come back.")
  boolean yes;

  @Option(
      names = "--give-up",
      description =
          "Do not wait for a node or process that does not answer. A halted part of the log then"
              + " gives no verdict for any instance that was open.")
  boolean givesUp;

  @Override
  public Integer call() throws IOException {
    Connection cluster = Connection.to(new DataFolder(data));
    if (!yes) {
      throw new BadInput(
          "instances that need the lost events become undecided, unless their ledgers send them"
              + " again. Verdicts that are logged stand. A partition of the log that has"
              + " halted never gives the verdicts that it lacks, but for instances that are still"
              + " open. To go on, repeat this with --yes");
    }
    Map<Integer, Long> losses = new ConcurrentSkipListMap<>();
    var untold = new AtomicInteger();
    // All at once, since a journal's process may have to wait for the control log's.
    try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.deployment().processes().stream()
          .map(process -> supplyAsync(() -> tell(process, cluster, losses), callers))
          .toList()
          .forEach(told -> untold.addAndGet(told.join() ? 0 : 1));
    }
    new MissingVerdicts(losses).lines().forEach(System.out::println);
    return untold.get() == 0 ? 0 : 1;
  }

  private boolean tell(ProcessSpec process, Connection cluster, Map<Integer, Long> losses) {
    try {
      String answer =
          new Operator(cluster.only(process).withPatience(PATIENCE))
              .post("/v1/accepted-loss?give_up=" + givesUp, "{}");
      // A process may still know only an earlier cut.
      ReportJson.read(answer, MissingVerdicts.class)
          .missingBefore()
          .forEach((partition, cut) -> losses.merge(partition, cut, Math::max));
      return true;
    } catch (Unavailable e) {
      System.err.printf(
          "%s has not done it (%s); repeat this later%n", process.name(), e.getMessage());
      return false;
    }
  }
}
