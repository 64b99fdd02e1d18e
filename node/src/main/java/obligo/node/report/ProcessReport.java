package obligo.node.report;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import obligo.engine.JournalNeed;
import obligo.model.Position;
import obligo.node.link.Traffic;
import obligo.sources.SourceStatus;
import obligo.storage.KnownFields;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/process}. Counters start from zero when the process does.
 *
 * @param generation how often it had been moved or replaced when it started. The first release does
 *     not say
 * @param revision of its deployment file. See {@link obligo.node.deployment.ChangingFiles}
 * @param events those that it has saved as a leader
 * @param monitoring what it has sent from its monitoring port
 * @param copy what it has sent from its copy port
 * @param obligations those that its owners have sent to other monitors
 * @param activity absent if only the counters were asked for
 * @param troubles as this process sees them; none if only the counters were asked for
 * @param controlLog the phase of its replica of the control log, if it has one
 */
public record ProcessReport(
    String name,
    @Nullable Integer generation,
    @Nullable Integer revision,
    long pid,
    long events,
    long batches,
    double cpuS,
    double rssMib,
    double maxRssMib,
    Traffic monitoring,
    Traffic copy,
    ObligationCounts obligations,
    List<Replica> replicas,
    @Nullable String controlLog,
    @Nullable Activity activity,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Trouble> troubles) {

  /**
   * One of its seats.
   *
   * @param name of the node, or {@code partition N}
   * @param phase down, at_gate, catching_up, following or leading
   * @param lead present if it leads, was asked, and its monitor answered in time
   * @param stopped why its monitor cannot do all its work, and what to do, if that is so
   * @param loggedThrough for each of a partition's nodes, the last epoch whose instances this
   *     replica has
   */
  public record Replica(
      String name,
      int participant,
      int seat,
      String phase,
      long term,
      @Nullable Lead lead,
      @Nullable String stopped,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> loggedThrough) {
    public boolean leading() {
      return phase.equals("leading");
    }
  }

  /**
   * What a leader knows; see {@link obligo.engine.MonitorStatus}.
   *
   * @param position of a node's next batch
   * @param savedThrough a node's last whole epoch, or -1
   * @param sending whether its ledger has ended an epoch in the last seconds
   * @param throttled whether it puts off instances, because a ledger is far ahead of the others
   * @param judgesEpochs whether it is a hub that must get as far as the newest epoch that has ended
   */
  public record Lead(
      @Nullable Position position,
      long savedThrough,
      boolean closed,
      boolean sending,
      boolean throttled,
      boolean judgesEpochs,
      boolean recovered,
      long progressedThrough,
      long loggedThrough,
      long unloggedMs,
      long openInstances,
      boolean logged,
      List<Wait> waits,
      Map<String, Long> costly,
      KnownFields knownFields,
      @Nullable SourceStatus source,
      @Nullable JournalNeed need) {

    /** Whether every instance through that epoch has its verdict in the log, and none is open. */
    public boolean settledThrough(long epoch) {
      return recovered && progressedThrough >= epoch && openInstances == 0 && logged;
    }
  }

  /** Instances that wait for a node, by rule. */
  public record Wait(
      String node,
      long answeredThrough,
      Map<String, Long> instances,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean atLeast) {}
}
