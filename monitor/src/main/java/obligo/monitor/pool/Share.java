package obligo.monitor.pool;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import obligo.model.Event;
import obligo.model.Layout;

/**
 * The part of a subject that one hub pools. At a group, that is some of the keys of all the
 * members, in one lane. At an addressed node, it is all the keys of the hub's own nodes, in a lane
 * for each.
 *
 * @param members ascending; a member's number is its place here
 */
record Share(Subject subject, int hub, List<Integer> members) {
  static Share of(Subject subject, int hub, Layout layout) {
    Stream<Integer> members =
        subject.isAtGroup() ? subject.group.stream() : Arrays.stream(layout.nodesOf(hub)).boxed();
    return new Share(subject, hub, members.sorted().toList());
  }

  /** Negative if the node is none. */
  int memberOf(int node) {
    return Collections.binarySearch(members, node);
  }

  int lanes() {
    return subject.isAtGroup() ? 1 : members.size();
  }

  int laneBits() {
    return Integer.SIZE - Integer.numberOfLeadingZeros(lanes() - 1);
  }

  int laneOf(int member) {
    return subject.isAtGroup() ? 0 : member;
  }

  int laneOf(Event trigger) {
    return subject.isAtGroup() ? 0 : memberOf(subject.addressee(trigger));
  }
}
