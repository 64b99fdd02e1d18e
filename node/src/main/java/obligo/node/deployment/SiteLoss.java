package obligo.node.deployment;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import obligo.model.BadInput;

/** Whether a cluster can go on without one of its sites. */
public final class SiteLoss {
  private SiteLoss() {}

  /** The processes of a site. Throws {@link BadInput} unless the log can do without them. */
  public static List<ProcessSpec> processesOf(String site, Deployment deployment) {
    List<ProcessSpec> lost =
        deployment.processes().stream().filter(process -> process.site().equals(site)).toList();
    if (lost.isEmpty()) {
      throw new BadInput(
          "the deployment has no site named %s. Its sites are %s"
              .formatted(
                  site,
                  deployment.processes().stream().map(ProcessSpec::site).distinct().toList()));
    }
    requireTheLog(site, deployment, lost.stream().map(ProcessSpec::name).toList());
    return lost;
  }

  /**
   * The same, at a process that knows better if it is in that site, and knows of earlier losses.
   */
  public static List<ProcessSpec> processesOf(
      String site, Deployment deployment, String asked, List<String> lostBefore) {
    if (deployment.process(asked).site().equals(site)) {
      throw new BadInput("the site " + site + " is not lost: " + asked + " runs there");
    }
    List<ProcessSpec> lost = processesOf(site, deployment);
    requireTheLog(
        site,
        deployment,
        Stream.concat(lostBefore.stream(), lost.stream().map(ProcessSpec::name)).toList());
    return lost;
  }

  /** Whether most of these seats are in one site, which is not the only one. */
  public static boolean couldTake(List<String> seats, Deployment deployment) {
    return deployment.processes().stream().map(ProcessSpec::site).distinct().count() > 1
        && placeOfMost(seats, deployment, ProcessSpec::site).isPresent();
  }

  /** The site or the machine that has most of these seats, if one has. */
  static Optional<String> placeOfMost(
      List<String> seats, Deployment deployment, Function<ProcessSpec, String> place) {
    List<String> used = seats.stream().map(deployment::process).map(place).toList();
    return used.stream().filter(it -> 2 * Collections.frequency(used, it) > used.size()).findAny();
  }

  public static boolean takesMostOf(List<String> seats, List<String> lost) {
    return 2 * seats.stream().filter(lost::contains).count() > seats.size();
  }

  private static void requireTheLog(String site, Deployment deployment, List<String> names) {
    requireAMajority("the control log", Seats.controlSeats(deployment), names, site);
    for (int partition = 0; partition < deployment.partitions().size(); partition++) {
      List<String> seats = deployment.partitions().get(partition).seats();
      requireAMajority("partition " + partition + " of the verdict log", seats, names, site);
    }
  }

  private static void requireAMajority(
      String group, List<String> seats, List<String> lost, String site) {
    if (takesMostOf(seats, lost)) {
      throw new BadInput(
          ("%s has most of its replicas in the site %s, and cannot go on without it. Replace the"
                  + " site's machines and run './obligo accept-loss', or restore a backup")
              .formatted(group, site));
    }
  }
}
