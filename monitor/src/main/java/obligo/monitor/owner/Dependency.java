package obligo.monitor.owner;

import obligo.model.Epochs;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.Join;
import org.jspecify.annotations.Nullable;

/**
 * Ties a group of instances to one of its obligations. It is an element of two lists, the group's
 * dependencies and the obligation's readers, and it may be in a {@link WaitQueue}.
 */
final class Dependency {
  static final long NOT_AWAITED = Long.MAX_VALUE;

  final InstanceGroup group;
  final Join join;
  final OwnedObligation obligation;
  @Nullable Dependency nextOfGroup;

  /** See {@link DependencyIndex}. */
  @Nullable Dependency nextOfJoin;

  @Nullable Dependency previousReader;
  @Nullable Dependency nextReader;

  WaitQueue.@Nullable Bucket bucket;
  int position;

  /** The watermark that it waits for, while it is in a bucket. */
  long due;

  /** For a group that is read node by node: the last watermarks that had no news for it. */
  Watermarks seen = Watermarks.NONE;

  /** While its group is being progressed: the first watermark that any instance needs. */
  long awaited;

  /** Whether no open instance reads it any more. It stays only as evidence. */
  boolean isReleased;

  /**
   * How far it had been answered when its group went on without it. Watermarks advance after that,
   * but the matches may no longer come.
   */
  long answeredAtRelease = Epochs.FOREVER;

  Dependency(InstanceGroup group, Join join, OwnedObligation obligation) {
    this.group = group;
    this.join = join;
    this.obligation = obligation;
  }
}
