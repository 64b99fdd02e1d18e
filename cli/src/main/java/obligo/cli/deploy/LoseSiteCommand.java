package obligo.cli.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import obligo.cli.Subcommand;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.client.Operator;
import obligo.client.Unavailable;
import obligo.model.BadInput;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Seats;
import obligo.node.deployment.SiteLoss;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo lose-site}. */
@Command(
    name = "lose-site",
    description = {
      "Record that a site is gone for good, so that the rest stop waiting for it.",
      "Nodes whose journals were there count as a gap until its machines are replaced."
    },
    footer = {"", "Example:", "  ./obligo lose-site west --data cluster --yes"})
public final class LoseSiteCommand implements Subcommand {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Duration FOR_A_SIGN_OF_LIFE = Duration.ofSeconds(2);

  @Parameters(index = "0", paramLabel = "SITE", description = "The site that is gone.")
  String site = "";

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's folder.")
  Path data = Path.of("");

  @Option(names = "--yes", description = "Confirm that the site's disks will not come back.")
  boolean yes;

  @Override
  public Integer call() throws IOException {
    Connection cluster = Connection.to(new DataFolder(data));
    List<ProcessSpec> lost = SiteLoss.processesOf(site, cluster.deployment());
    if (!yes) {
      throw new BadInput(
          "no process of the site "
              + site
              + " can then run again, and instances that need a journal that was only there become"
              + " undecided. Verdicts that are logged stand. To go on, repeat this with --yes");
    }
    List<String> alive =
        inParallel(lost, process -> answers(process, cluster)).stream()
            .map(ProcessSpec::name)
            .toList();
    if (!alive.isEmpty()) {
      throw new BadInput("the site " + site + " is not lost, since these answer: " + alive);
    }
    List<ProcessSpec> others =
        cluster.deployment().processes().stream().filter(it -> !lost.contains(it)).toList();
    List<String> told =
        inParallel(others, process -> tell(process, cluster)).stream()
            .map(ProcessSpec::name)
            .toList();
    // A seat of the control log answers only once that has the record, and then passes it on.
    if (Seats.controlSeats(cluster.deployment()).stream().noneMatch(told::contains)) {
      System.err.println(
          "The control log has not recorded it. Start its processes, and repeat this");
      return 1;
    }
    System.out.println("The site " + site + " is recorded as lost");
    return 0;
  }

  /** Those that pass the test, which mostly waits. */
  private static List<ProcessSpec> inParallel(List<ProcessSpec> all, Predicate<ProcessSpec> test) {
    return all.stream()
        .gather(Gatherers.mapConcurrent(all.size(), it -> Optional.of(it).filter(test)))
        .flatMap(Optional::stream)
        .toList();
  }

  private static boolean answers(ProcessSpec process, Connection cluster) {
    try {
      var _ = new Operator(cluster.only(process).withPatience(FOR_A_SIGN_OF_LIFE)).get("/v1/role");
      return true;
    } catch (Unavailable silent) {
      // Silence is the answer that the caller expects of a lost process.
      return false;
    }
  }

  private boolean tell(ProcessSpec process, Connection cluster) {
    try {
      String path = "/v1/sites/" + URLEncoder.encode(site, UTF_8).replace("+", "%20") + "/lost";
      var _ = new Operator(cluster.only(process).withPatience(PATIENCE)).post(path, "{}");
      return true;
    } catch (Unavailable e) {
      System.err.printf("%s has not confirmed it (%s)%n", process.name(), e.getMessage());
      return false;
    }
  }
}
