package obligo.node.report;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.model.Layout;
import obligo.model.Position;
import obligo.model.Topology;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Seats;
import obligo.node.report.ClusterStatus.CostlyRule;
import obligo.node.report.ClusterStatus.KeptFor;
import obligo.node.report.ProcessReport.Lead;
import obligo.node.report.ProcessReport.Replica;
import obligo.node.report.Trouble.Cause;

/** Puts the reports of the processes that answered together into the status of the cluster. */
public final class Census {
  /** Processes answer at different times, and ledgers' clocks differ a little. */
  private static final long JITTER_EPOCHS = 50;

  /** A record is acknowledged well within this time, however fast the epochs come. */
  private static final long LOGGING_MS = 2_000;

  private record Leader(String process, Replica replica) {}

  private final Deployment deployment;
  private final Layout layout;
  private final Topology names;
  private final Map<String, ProcessReport> reports = new HashMap<>();
  private final Map<Integer, Leader> leaders = new HashMap<>();
  private final Map<String, Map<String, Long>> waiting = new HashMap<>();
  private final Set<String> withUncounted = new HashSet<>();
  private final long present;
  private long newestEnded = -1;
  private boolean areWaitsCut;

  public Census(Deployment deployment, List<ProcessReport> answers) {
    this.deployment = deployment;
    this.layout = deployment.layout();
    names = deployment.names();
    for (ProcessReport report : answers) {
      reports.put(report.name(), report);
      for (Replica replica : report.replicas()) {
        if (replica.leading()) {
          // A leader that has been deposed may not know yet.
          leaders.merge(
              replica.participant(),
              new Leader(report.name(), replica),
              (one, other) -> one.replica().term() > other.replica().term() ? one : other);
        }
      }
    }
    leaders.keySet().forEach(participant -> lead(participant).ifPresent(this::count));
    present = present();
  }

  private void count(Lead lead) {
    Position position = lead.position();
    if (position != null) {
      newestEnded = Math.max(newestEnded, position.epoch() - 1);
    }
    areWaitsCut |= new LargestWaits(layout.nodes()).mayBeCut(lead.waits());
    for (ProcessReport.Wait wait : lead.waits()) {
      Map<String, Long> byRule = waiting.computeIfAbsent(wait.node(), _ -> new TreeMap<>());
      wait.instances().forEach((rule, count) -> byRule.merge(rule, count, Long::sum));
      if (wait.atLeast()) {
        withUncounted.add(wait.node());
      }
    }
  }

  /** It takes the same map as {@link MissingVerdicts}. */
  public ClusterStatus status(Map<Integer, Long> missingBefore) {
    return new ClusterStatus(
        missingBefore.isEmpty() && settled(),
        deployment.processes().stream().map(this::member).toList(),
        names.numbers().mapToObj(this::node).toList(),
        IntStream.range(0, layout.partitions())
            .mapToObj(it -> partition(it, missingBefore))
            .toList(),
        costly(),
        stopped(),
        troubles(),
        journalsKeptFor());
  }

  private List<KeptFor> journalsKeptFor() {
    long retainedFrom = newestEnded + 1 - deployment.settings().journalRetentionEpochs();
    List<KeptFor> all = new ArrayList<>();
    names.numbers().forEach(node -> needOf(node, names.name(node)).ifPresent(all::add));
    for (int partition = 0; partition < layout.partitions(); partition++) {
      needOf(layout.hub(partition), "partition " + partition).ifPresent(all::add);
    }
    ToLongFunction<KeptFor> from = it -> requireNonNullElse(it.fromEpoch(), Long.MIN_VALUE);
    all.removeIf(it -> from.applyAsLong(it) >= retainedFrom);
    all.sort(Comparator.comparingLong(from));
    return all;
  }

  private Optional<KeptFor> needOf(int participant, String name) {
    return lead(participant).isEmpty()
        ? Optional.of(new KeptFor(name, null, "its monitor, which does not answer"))
        : lead(participant).map(Lead::need).map(it -> new KeptFor(name, it.fromEpoch(), it.why()));
  }

  private List<Trouble> troubles() {
    Set<String> led =
        leaders.values().stream()
            .map(it -> it.replica().name())
            .collect(Collectors.toCollection(HashSet::new));
    if (Seats.controlSeats(deployment).stream().anyMatch(this::hearsTheControlLog)) {
      led.add(Diagnosis.CONTROL_LOG);
    }
    // The alerter tells only some processes that it is there.
    boolean isAlerting =
        reports.values().stream()
            .anyMatch(it -> it.troubles().stream().noneMatch(each -> each.has(Cause.NO_ALERTER)));
    return reports.values().stream()
        .flatMap(report -> report.troubles().stream().map(each -> placed(each, report.name(), led)))
        .filter(trouble -> !(isAlerting && trouble.has(Cause.NO_ALERTER)))
        .distinct()
        .sorted(Comparator.comparing(Trouble::cause).thenComparing(Trouble::subject))
        .toList();
  }

  private boolean hearsTheControlLog(String seat) {
    ProcessReport report = reports.get(seat);
    return report != null
        && report.troubles().stream()
            .noneMatch(it -> it.subject().equals(Diagnosis.CONTROL_LOG) && !it.has(Cause.BEHIND));
  }

  /** If a replica knows of no leader though there is one, the trouble is its process's. */
  private static Trouble placed(Trouble trouble, String process, Set<String> led) {
    return trouble.has(Cause.NO_LEADER) && led.contains(trouble.subject())
        ? Cause.NO_LEADER.of(
            process, "its replica of " + trouble.subject() + " does not hear the leader")
        : trouble;
  }

  private Map<String, String> stopped() {
    Map<String, String> reasons = new TreeMap<>();
    for (ProcessReport report : reports.values()) {
      for (Replica replica : report.replicas()) {
        Leader leader = leaders.get(replica.participant());
        boolean speaksForItsGroup =
            leader == null
                ? replica.phase().equals("at_gate")
                : leader.process().equals(report.name());
        String reason = replica.stopped();
        if (speaksForItsGroup && reason != null) {
          reasons.put(replica.name(), reason);
        }
      }
    }
    return reasons;
  }

  private List<CostlyRule> costly() {
    List<CostlyRule> all = new ArrayList<>();
    for (Leader leader : leaders.values()) {
      Lead lead = leader.replica().lead();
      if (lead != null) {
        lead.costly()
            .forEach(
                (rule, count) -> all.add(new CostlyRule(rule, leader.replica().name(), count)));
      }
    }
    all.sort(Comparator.comparingLong(CostlyRule::instances).reversed());
    return all;
  }

  private boolean settled() {
    return IntStream.range(0, deployment.participants())
        .allMatch(
            participant ->
                lead(participant)
                    .filter(lead -> layout.isHub(participant) || lead.position() != null)
                    .filter(
                        lead ->
                            lead.settledThrough(
                                lead.judgesEpochs() ? newestEnded : lead.savedThrough()))
                    .isPresent());
  }

  private ClusterStatus.Member member(ProcessSpec process) {
    ProcessReport report = reports.get(process.name());
    Map<String, String> phases = new TreeMap<>();
    if (report != null) {
      report.replicas().forEach(replica -> phases.put(replica.name(), replica.phase()));
    }
    String url = process.url(deployment.settings()).toString();
    return new ClusterStatus.Member(process.name(), process.machine(), url, report != null, phases);
  }

  private ClusterStatus.Node node(int node) {
    String name = names.name(node);
    Optional<Lead> lead = lead(node);
    return new ClusterStatus.Node(
        name,
        leader(node).map(Leader::process).orElse(null),
        lead.map(Lead::position).orElse(null),
        lead.map(Lead::closed).orElse(false),
        lead.filter(it -> !it.closed() && !it.sending()).isPresent(),
        lead.map(Lead::progressedThrough).orElse(null),
        lead.map(Lead::openInstances).orElse(null),
        lead.map(this::behindEpochs).orElse(null),
        lead.map(this::aheadEpochs).orElse(0L),
        waiting.getOrDefault(name, Map.of()),
        areWaitsCut || withUncounted.contains(name),
        lead.map(Lead::source).orElse(null));
  }

  private long behindEpochs(Lead lead) {
    long saved = lead.savedThrough();
    long expected = present - waitedEpochs(lead);
    long due = lead.closed() ? saved : Math.max(saved, expected);
    return Math.max(0, (aheadEpochs(lead) > 0 ? expected : due) - doneThrough(lead));
  }

  /** A source seals later than a ledger would, and is not behind for that. */
  private static long waitedEpochs(Lead lead) {
    return lead.source() == null ? 0 : lead.source().waitedEpochs();
  }

  private static long reached(Lead lead) {
    return lead.savedThrough() + waitedEpochs(lead);
  }

  /** An epoch that has been started counts, unless the log is overdue in acknowledging it. */
  private long doneThrough(Lead lead) {
    return lead.unloggedMs() > LOGGING_MS ? lead.loggedThrough() : lead.progressedThrough();
  }

  private long aheadEpochs(Lead lead) {
    long ahead = reached(lead) - present;
    return ahead > JITTER_EPOCHS ? ahead : 0;
  }

  /**
   * The last epoch that has ended, by the ledgers. One whose clock is ahead must not make the
   * others seem late, so this is a median. Ledgers that have stopped must not hide that they are
   * late, so it leaves out those that are behind all who still send.
   */
  private long present() {
    List<Lead> nodes =
        names
            .numbers()
            .boxed()
            .flatMap(node -> lead(node).stream())
            .filter(lead -> !lead.throttled())
            .toList();
    long newest = nodes.stream().mapToLong(Census::reached).max().orElse(newestEnded);
    long oldestSending =
        nodes.stream().filter(Lead::sending).mapToLong(Census::reached).min().orElse(newest);
    long[] counted =
        nodes.stream()
            .mapToLong(Census::reached)
            .filter(saved -> saved >= oldestSending)
            .sorted()
            .toArray();
    return counted.length == 0 ? newest : counted[counted.length / 2];
  }

  private ClusterStatus.Partition partition(int partition, Map<Integer, Long> missingBefore) {
    int hub = layout.hub(partition);
    return new ClusterStatus.Partition(
        partition,
        leader(hub).map(Leader::process).orElse(null),
        lead(hub).map(Lead::progressedThrough).orElse(null),
        lead(hub).map(Lead::openInstances).orElse(null),
        leader(hub).map(leader -> leader.replica().stopped()).orElse(null),
        missingBefore.get(partition));
  }

  private Optional<Leader> leader(int participant) {
    return Optional.ofNullable(leaders.get(participant));
  }

  /** What the leader with the highest term has said. */
  public Optional<Lead> lead(int participant) {
    return leader(participant).map(leader -> leader.replica().lead());
  }
}
