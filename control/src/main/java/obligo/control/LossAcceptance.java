package obligo.control;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import obligo.control.ControlRecord.Inherited;
import obligo.control.ControlRecord.LossAccepted;
import obligo.control.ControlRecord.Reopened;
import obligo.model.Layout;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request that whatever has halted should go on.
 *
 * @param stamp see {@link AcceptedLoss#stampAt}
 * @param givesUp a partition may go on without its open instances, if the survey is not whole
 * @param done told why that cannot be, or nothing once all is logged
 */
public record LossAcceptance(
    long stamp, LossSurvey survey, boolean givesUp, Consumer<Optional<String>> done) {
  /** Why a partition that has halted under a sound control log may not go on yet. */
  Optional<String> whyToWait() {
    return givesUp || survey.isWhole()
        ? Optional.empty()
        : Optional.of(
            "before a halted partition can keep its open instances, %s. To go on without those instances, add --give-up"
                .formatted(survey.whatIsAwaited()));
  }

  /** The record for a partition that has halted under a sound control log. */
  LossAccepted of(int partition, ControlState state) {
    long cut = state.accountOf(partition).grant().limit();
    // A journal that was lost with the partition may have come as far as the cut.
    return new LossAccepted(
        partition,
        cut,
        stamp,
        survey.isWhole() ? OptionalLong.of(Math.max(survey.reached(), cut)) : OptionalLong.empty());
  }

  /**
   * The record for a partition when the control log is founded again. One that holds a lost grant
   * has outlived the loss. Any other may have gone back together with the control log.
   *
   * @param request the operator's last, unless the control log has had another leader since
   */
  static ControlRecord after(
      Reopened reopened,
      @Nullable LossAcceptance request,
      PartitionReport report,
      LatestReports reports,
      ControlState state) {
    int partition = report.partition();
    PartitionStanding standing = report.standing();
    if (!reports.hasHalted(partition) && state.accountOf(partition).isBehind(standing)) {
      return new Inherited(partition, standing.limit(), standing.grant(), standing.cut());
    }
    long granted = Math.max(standing.limit(), state.grantOf(partition).limit());
    long judged =
        request != null
                && request.survey.haveOutlived(partition, granted)
                && !ownsAGlobalRule(partition, reports.all().size(), state)
            ? Math.max(reopened.present(), request.survey.reached())
            : reached(reopened, reports);
    return new LossAccepted(partition, Math.max(judged, granted), reopened.stamp());
  }

  /** Such a rule is judged by the epochs of other partitions' nodes too. */
  private static boolean ownsAGlobalRule(int partition, int partitions, ControlState state) {
    var hubs = new Layout(List.of(), partitions);
    return state.rulebook().versions().stream()
        .flatMap(version -> version.summary().globalRules().stream())
        .anyMatch(rule -> hubs.ownerOfGlobalRule(rule) == hubs.hub(partition));
  }

  /**
   * How far the nodes had come. A partition that has logged more than any of them admits to shows
   * that their journals have gone back too. Its grant then stands in for those that are lost.
   */
  private static long reached(Reopened reopened, LatestReports reports) {
    return reports.all().stream()
        .map(PartitionReport::standing)
        .filter(it -> it.furthest() > reopened.present())
        .mapToLong(PartitionStanding::limit)
        .reduce(reopened.present(), Math::max);
  }
}
