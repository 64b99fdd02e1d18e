package obligo.node.report;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import obligo.node.deployment.Cluster;
import obligo.node.report.ProcessReport.Lead;
import obligo.node.report.Trouble.Cause;
import obligo.sources.SourceStatus;
import obligo.storage.DiskHealth;
import obligo.storage.ProcessHealth;

/** Finds troubles in what one process knows by itself, so it works with every link cut. */
public final class Diagnosis {
  /** The subject of the control log's troubles. No node can have this name. */
  public static final String CONTROL_LOG = "the control log";

  /** Longer than a failover, or the pauses of a ledger that sends in bursts. */
  private static final long STUCK_MS = 15_000;

  private static final long LATE_MS = 1_000;
  private static final long PROMISED_EPOCHS = 5;
  private static final int NODES_NAMED = 5;

  private final long stuckEpochs;
  private final Cluster cluster;

  public Diagnosis(Cluster cluster) {
    this.cluster = cluster;
    this.stuckEpochs = Math.max(PROMISED_EPOCHS, STUCK_MS / cluster.times().epochMs());
  }

  /** The first thing that is wrong with a replica whose monitor has been asked. */
  public Optional<Trouble> of(ProcessReport.Replica replica, boolean knowsALeader) {
    String name = replica.name();
    if (replica.stopped() != null) {
      return Optional.of(Cause.STOPPED.of(name, replica.stopped()));
    } else if (!knowsALeader) {
      return Optional.of(noLeader(name));
    } else if (replica.leading() && replica.lead() == null) {
      return Optional.of(
          Cause.MONITOR_SILENT.of(
              name,
              "its monitor does not answer. It is starting, failing or short of processor time;"
                  + " see its leader's log"));
    }
    return Optional.ofNullable(replica.lead()).flatMap(lead -> of(name, lead));
  }

  public static Trouble noLeader(String group) {
    return Cause.NO_LEADER.of(
        group,
        "it has no leader. Two of its replicas must run, be able to write, and reach each"
            + " other's copy port");
  }

  public static Trouble controlLogOverdue(String why) {
    return Cause.BEHIND.of(CONTROL_LOG, "verdicts and new monitors wait for it, since " + why);
  }

  private Optional<Trouble> of(String name, Lead lead) {
    long due = Math.max(lead.savedThrough(), lead.progressedThrough()) - stuckEpochs;
    String awaited =
        lead.waits().stream()
            .filter(wait -> wait.answeredThrough() < due - mostEpochsWaited(wait.node()))
            .map(ProcessReport.Wait::node)
            .limit(NODES_NAMED)
            .collect(joining(", "));
    if (!lead.recovered() || lead.unloggedMs() > STUCK_MS) {
      return Optional.of(
          Cause.LOG_OVERDUE.of(
              name,
              "its monitor waits for the verdict log. Its partition needs a leader that it can"
                  + " reach on the monitoring port, and the control log must answer that leader"));
    } else if (!awaited.isEmpty()) {
      return Optional.of(
          Cause.WAITING.of(name, "its instances wait for overdue answers from " + awaited));
    } else if (lead.progressedThrough() < due) {
      return Optional.of(Cause.BEHIND.of(name, "its monitor is far behind its ledger"));
    }
    return Optional.empty();
  }

  /**
   * Present if a process is starved, and something that it leads is late. A full machine on which
   * all is on time is no trouble.
   *
   * @param slowdown see {@link CoreWaits#usualSlowdown}
   */
  public static Optional<Trouble> ofCores(
      String process, int slowdown, List<ProcessReport.Replica> replicas, long epochMs) {
    if (slowdown <= ProcessHealth.MOST_SLOWDOWN_WITH_ROOM
        || replicas.stream().noneMatch(it -> isLate(it, epochMs))) {
      return Optional.empty();
    }
    return Optional.of(
        Cause.SHORT_OF_CORES.of(
            process,
            "its threads wait for a core far longer than they run, so its verdicts are late and its"
                + " ledgers are slowed. Give its machine more cores or less work"));
  }

  private static boolean isLate(ProcessReport.Replica replica, long epochMs) {
    Lead lead = replica.lead();
    if (lead == null) {
      return replica.leading();
    }
    long behindEpochs = lead.savedThrough() - lead.progressedThrough();
    return lead.unloggedMs() > LATE_MS
        || behindEpochs > Math.max(PROMISED_EPOCHS, LATE_MS / epochMs);
  }

  /** How late a node's source may seal by design. It reports for itself if it is stalled. */
  private long mostEpochsWaited(String node) {
    return cluster
        .sources()
        .at(cluster.seats().names().number(node).orElse(-1))
        .map(it -> (it.timing().maxLatenessMs() + it.timing().recoveryMs()) / it.times().epochMs())
        .orElse(0L);
  }

  public static List<Trouble> of(String node, SourceStatus source) {
    List<Trouble> troubles = new ArrayList<>();
    if (source.refused() != null) {
      troubles.add(Cause.LEDGER_REFUSED.of(node, "a post was refused: " + source.refused()));
    }
    if (source.stalled()) {
      String why = source.waiting() == null ? "" : ", since " + source.waiting();
      troubles.add(
          Cause.SOURCE_STALLED.of(node, "it has sealed only until " + source.sealedUntil() + why));
    }
    if (source.fastClock() != null) {
      troubles.add(Cause.WRONG_CLOCK.of(node, source.fastClock()));
    }
    if (source.late() != null) {
      troubles.add(Cause.LATE_EVENTS.of(node, source.late()));
    }
    return troubles;
  }

  public static List<Trouble> of(String process, DiskHealth disk) {
    List<Trouble> troubles = new ArrayList<>();
    if (disk.slow()) {
      troubles.add(
          Cause.SLOW_DISK.of(
              process,
              ("its disk has been slow, and a sync now takes %d ms. It leaves the lead to"
                      + " replicas with sound disks, if there are any")
                  .formatted(disk.syncTime().toMillis())));
    }
    if (disk.full()) {
      troubles.add(
          Cause.FULL_DISK.of(
              process,
              "its disk has less free than min_free_disk_mib. Make room before events are"
                  + " refused"));
    }
    return troubles;
  }
}
