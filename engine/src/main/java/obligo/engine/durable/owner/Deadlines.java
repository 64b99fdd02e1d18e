package obligo.engine.durable.owner;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;
import obligo.model.Epochs;
import obligo.planner.Lookup;
import obligo.protocol.Frontier;
import obligo.protocol.InstanceId;
import obligo.state.Tables;

/**
 * The instances to judge again once a source has answered through an epoch. A node's wait in one
 * <b>lane</b> of the {@link DeadlineTable}. A share has one for all its members. Where a rule tells
 * nodes apart, any one may decide it, so a second lane is read whenever any member passes one of
 * its epochs. A match that is ahead of its cursor waits in a lane of its own member.
 */
final class Deadlines {
  private static final int ANY_MEMBER = -1;

  private final DeadlineTable table;

  /** For a source that has nothing more due, how far it had answered when that was found. */
  private final Map<Integer, Frontier> taken = new HashMap<>();

  /** By source, no lane of a single member has an earlier epoch. So most news looks at none. */
  private final Int2LongMap firstOfMembers = new Int2LongOpenHashMap();

  Deadlines(Tables tables) {
    table = new DeadlineTable(tables);
  }

  /**
   * Waits for each node by itself, unless the lookup can gain nothing before the last has answered.
   * {@code next} gives the epoch to wait for, from the last that a node has answered for.
   */
  void add(AskedSource source, Lookup lookup, LongUnaryOperator next, InstanceId id) {
    source.stir();
    Frontier through = source.heard().cursor().through();
    if (lookup.waitsForAllNodesAlike() || through.nodes() == 1) {
      add(source.number(), through.least(), next.applyAsLong(through.least()), id);
    } else {
      long awaited = -1;
      for (long reached : through.levels()) {
        if (reached >= awaited) {
          awaited = next.applyAsLong(reached);
          add(source, ANY_MEMBER, reached, awaited, id);
        }
      }
    }
  }

  /** Waits until a share has answered for one of its members through an epoch. */
  void add(AskedSource share, int member, long epoch, InstanceId id) {
    share.stir();
    add(share, member, share.heard().cursor().through().at(member), epoch, id);
  }

  private void add(AskedSource share, int member, long through, long epoch, InstanceId id) {
    if (through < epoch) {
      firstOfMembers.put(share.number(), Math.min(epoch, firstOfMembers.get(share.number())));
    }
    add(laneOf(share, member), through, epoch, id);
  }

  /** Lets a source know of its next deadlines. */
  void tell(AskedSource source) {
    source.expect(
        table.firstEpoch(source.number()),
        source.nodes().length == 1 ? Epochs.FOREVER : firstOfMembers.get(source.number()));
  }

  private void add(long lane, long through, long epoch, InstanceId id) {
    if (through < epoch && epoch < Epochs.FOREVER) {
      table.add(lane, epoch, id);
    }
  }

  void write() {
    table.write();
  }

  /** About so many of those that would be due if all a source's nodes had reached an epoch. */
  List<InstanceId> peek(AskedSource source, long epoch, int limit) {
    List<InstanceId> due = new ArrayList<>();
    forEachLane(
        source, epoch, (lane, _) -> due.addAll(table.peek(lane, epoch, limit - due.size())));
    return due;
  }

  /** Removes about so many of those that are due. There are fewer only if that is all. */
  List<InstanceId> take(AskedSource source, int limit) {
    Frontier through = source.heard().cursor().through();
    if (Objects.equals(through, taken.get(source.number()))) {
      return List.of();
    }
    List<InstanceId> due = new ArrayList<>();
    forEachLane(
        source,
        through.most(),
        (lane, epoch) -> due.addAll(table.take(lane, epoch, limit - due.size())));
    if (source.nodes().length > 1) {
      source.crossings().read(table, laneOf(source, ANY_MEMBER), through, limit, due);
    }
    if (hasMembersDue(source, through.most())) {
      firstOfMembers.put(
          source.number(),
          Arrays.stream(source.nodes())
              .mapToLong(node -> table.firstEpoch(laneOf(source, node)))
              .reduce(table.firstEpoch(laneOf(source, ANY_MEMBER)), Math::min));
    }
    if (due.size() < limit) {
      taken.put(source.number(), through);
    }
    return due;
  }

  private boolean hasMembersDue(AskedSource source, long epoch) {
    return source.nodes().length > 1 && firstOfMembers.get(source.number()) <= epoch;
  }

  /** It may leave out lanes that have nothing through the last epoch. */
  private void forEachLane(
      AskedSource source, long last, BiConsumer<Long, Long> takerOfLaneAndEpoch) {
    Frontier through = source.heard().cursor().through();
    takerOfLaneAndEpoch.accept((long) source.number(), through.least());
    if (hasMembersDue(source, last)) {
      takerOfLaneAndEpoch.accept(laneOf(source, ANY_MEMBER), through.least());
      for (int node : source.nodes()) {
        takerOfLaneAndEpoch.accept(laneOf(source, node), through.at(node));
      }
    }
  }

  private static long laneOf(AskedSource share, int member) {
    return (long) share.number() << Integer.SIZE | (member + 1);
  }
}
