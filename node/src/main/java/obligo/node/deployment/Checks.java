package obligo.node.deployment;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import obligo.engine.Tuning;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.model.Names;
import obligo.node.deployment.Deployment.Role;
import obligo.transport.Address;

/** What a deployment must satisfy before any process starts from it. */
final class Checks {
  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9.:-]+");

  private final Deployment deployment;
  private final Map<String, ProcessSpec> processes = new HashMap<>();

  private Checks(Deployment deployment) {
    this.deployment = deployment;
  }

  static void check(Deployment deployment) {
    Checks checks = new Checks(deployment);
    checks.settings();
    checks.processes();
    checks.partitions();
    checks.nodes();
  }

  private void settings() {
    Settings settings = deployment.settings();
    require(
        deployment.digestSecret().matches("[0-9a-f]{16}"),
        "digest_secret must be 16 hexadecimal digits");
    require(
        settings.journalRetentionEpochs() >= 0
            && settings.verdictRetentionDays() >= 0
            && settings.verdictRetentionMib() >= Settings.HALF_THE_DISK,
        "a retention cannot be negative, but for a verdict_retention_mib of -1");
    var _ = settings.timetable().offset();
    var _ = settings.limits().check();
    Tuning tuning = settings.tuning();

    require(
        tuning.epochMs() > 0 && tuning.checkpointEpochs() > 0,
        "in settings.tuning, every length and count must be positive");
  }

  private void processes() {
    Map<String, String> users = new HashMap<>();
    for (ProcessSpec process : deployment.processes()) {
      String name = process.name();
      require(Names.isValid(name), "\"" + name + "\" cannot be the name of a process");
      require(processes.put(name, process) == null, "two processes are named " + name);
      require(
          HOST.matcher(process.host()).matches(),
          "the host of " + name + " must be a host name or an IP address");
      require(process.generation() >= 0, "the generation of " + name + " cannot be negative");
      var ports = process.ports();
      for (int port : List.of(ports.http(), ports.monitoring(), ports.copy())) {
        require(port > 0 && port < 65536, "the ports of " + name + " must be from 1 to 65535");
        claim(users, "port " + port + " of " + process.host(), name);
      }
      claim(users, "the folder " + process.data() + " on " + process.machine(), name);
    }
  }

  private static void claim(Map<String, String> users, String thing, String process) {
    String other = users.put(thing, process);
    require(other == null, thing + " is used twice, by " + other + " and by " + process);
  }

  private void partitions() {
    require(!deployment.partitions().isEmpty(), "the verdict log needs a partition");
    for (int partition = 0; partition < deployment.partitions().size(); partition++) {
      seats(
          "partition " + partition,
          deployment.partitions().get(partition).seats(),
          Address.REPLICAS);
    }
    seats("the control log", Seats.controlSeats(deployment), Address.REPLICAS);
  }

  private void nodes() {
    Set<String> names = new HashSet<>();
    Layout layout = deployment.layout();
    List<Deployment.Node> added = deployment.addedNodes();
    require(
        added.size() <= Layout.MOST_ADDED,
        "at most " + Layout.MOST_ADDED + " nodes can be added to a cluster");
    for (int i = 0; i < added.size(); i++) {
      int partition = layout.partitionOf(layout.participants() + i);
      require(
          added.get(i).partition() == partition,
          "the added node " + added.get(i).name() + " must be in partition " + partition);
    }
    for (Deployment.Node node :
        Stream.concat(deployment.nodes().stream(), added.stream()).toList()) {
      String what = "node " + node.name();
      require(names.add(node.name()), what + " is listed twice");
      require(
          node.partition() >= 0 && node.partition() < deployment.partitions().size(),
          what + " is in partition " + node.partition() + ", which does not exist");
      seats("the journal of " + what, node.seats(), deployment.settings().journal().seats());
      require(
          deployment.settings().journal() != Settings.JournalMode.SITES
              || node.seats().stream()
                      .map(seat -> deployment.process(seat).site())
                      .distinct()
                      .count()
                  == Address.REPLICAS,
          "with the journal 'sites', the seats of " + what + " must be in three sites");
      require(
          node.seats().getFirst().equals(node.name()),
          "the first seat of " + what + " must be the process of the same name");
    }
    for (ProcessSpec process : deployment.processes()) {
      require(
          (process.role() == Role.NODE) == names.contains(process.name()),
          "process "
              + process.name()
              + " must have the role node if, and only if, a node has its name");
    }
  }

  private void seats(String what, List<String> seats, int wanted) {
    require(
        seats.size() == wanted && Set.copyOf(seats).size() == wanted,
        what + " needs " + wanted + " seats on different processes, but has " + seats);
    for (String seat : seats) {
      require(
          processes.containsKey(seat), what + " has a seat on " + seat + ", which is no process");
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new BadInput(otherwise);
    }
  }
}
