package obligo.control;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import obligo.control.ControlRecord.Inherited;
import obligo.control.ControlRecord.LossAccepted;
import obligo.control.ControlRecord.Reopened;

/**
 * An operator's request that whatever has halted should go on.
 *
 * @param stamp see {@link AcceptedLoss#stampAt}
 * @param present an epoch that no node has ended, if all have answered
 * @param areReplacedShutOut whether every process had the newest deployment file before that epoch
 *     was found. Otherwise a partition's old machines may still be taking verdicts
 * @param done told why that cannot be, or nothing once all is logged
 */
public record LossAcceptance(
    long stamp, OptionalLong present, boolean areReplacedShutOut, Consumer<Optional<String>> done) {
  /** The record for a partition that has halted under a sound control log. */
  LossAccepted of(int partition, ControlState state) {
    long cut = state.accountOf(partition).grant().limit();
    // A journal that was lost with the partition may have come as far as the cut.
    return new LossAccepted(
        partition,
        cut,
        stamp,
        present.stream()
            .filter(_ -> areReplacedShutOut)
            .map(epoch -> Math.max(epoch, cut))
            .findAny());
  }

  /**
   * The record for a partition when the control log is founded again. One that holds a lost grant
   * has outlived the loss. Any other may have gone back together with the control log.
   */
  static ControlRecord after(
      Reopened reopened, PartitionReport report, boolean hasHalted, ControlState state) {
    int partition = report.partition();
    PartitionStanding standing = report.standing();
    return !hasHalted && state.accountOf(partition).isBehind(standing)
        ? new Inherited(partition, standing.limit(), standing.grant(), standing.cut())
        : cutAt(Math.max(reopened.present(), standing.limit()), partition, reopened.stamp(), state);
  }

  private static LossAccepted cutAt(long atLeast, int partition, long stamp, ControlState state) {
    PartitionAccount account = state.accountOf(partition);
    return new LossAccepted(partition, Math.max(atLeast, account.grant().limit()), stamp);
  }
}
