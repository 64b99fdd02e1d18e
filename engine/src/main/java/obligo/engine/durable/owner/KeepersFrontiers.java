package obligo.engine.durable.owner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import obligo.engine.durable.rows.GroupFrontier;
import obligo.logic.NodeGaps;
import obligo.protocol.Frontier;
import obligo.protocol.InstanceId;

/**
 * What the two keepers of a share have told, put together once for all the rows that have been told
 * the same. Either may tell of any member.
 */
final class KeepersFrontiers {
  /** How far each keeper has answered a row, and both together. */
  record Told(Frontier ofTheFirst, Frontier ofTheSecond, GroupFrontier ofBoth) {}

  private final int[] members;
  private final Heard first;
  private final Heard second;
  private final Map<InstanceId, Told> byFirstRow = new HashMap<>();
  private long changes;

  KeepersFrontiers(int[] members, Heard first, Heard second) {
    this.members = members;
    this.first = first;
    this.second = second;
  }

  /** A keeper's session may have ended, and begun anew. */
  boolean hasAsSecond(Heard keeper) {
    return second.equals(keeper);
  }

  /** It holds until either keeper's next news. */
  Told of(InstanceId row) {
    if (changes != first.changes() + second.changes()) {
      changes = first.changes() + second.changes();
      byFirstRow.clear();
    }
    InstanceId one = first.firstToldTheSameAs(row);
    InstanceId other = second.firstToldTheSameAs(row);
    return byFirstRow.computeIfAbsent(one.isBefore(other) ? other : one, _ -> workOut(row));
  }

  private Told workOut(InstanceId row) {
    Frontier one = first.through(row);
    Frontier other = second.through(row);
    return new Told(
        one, other, new GroupFrontier(members, one.max(other, members), () -> gaps(row)));
  }

  private List<NodeGaps> gaps(InstanceId row) {
    return Stream.of(first, second)
        .map(it -> it.gaps().sharedBy(row, it.through(row)))
        .flatMap(List::stream)
        .toList();
  }
}
