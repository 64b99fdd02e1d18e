package obligo.model;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Who takes part in monitoring. Participants are numbered: first the nodes, then one hub for each
 * partition of the verdict log, and then the nodes that were added later. A hub logs the verdicts
 * of its nodes, relays their thin flows, and owns a share of the rules that no event triggers.
 *
 * <p>A hub also has a <b>router</b> for a share of the keys that are searched in groups. A busy one
 * leaves that to 1, 2, 4 or 8 <b>lanes</b>, which are routers with threads of their own. They have
 * the hub's seats and its lease, and their numbers follow those of all participants. A lane's
 * number says which keys it serves, so that never changes: twice as many lanes are all different
 * ones.
 *
 * @param partitionOfNode for each of the first nodes, the partition that keeps its verdicts
 */
public record Layout(List<Integer> partitionOfNode, int partitions) {
  /** How many nodes can be added in the life of a cluster. */
  public static final int MOST_ADDED = 1_024;

  /** The most lanes among which a hub's keys are divided. */
  public static final int MOST_LANES = 8;

  /** How many different lanes a hub has, of all sizes. */
  public static final int LANE_NUMBERS = 2 * MOST_LANES - 1;

  /** Whether a hub can divide its keys among so many lanes. With none it routes them itself. */
  public static boolean isLaneCount(int lanes) {
    return lanes >= 0 && lanes <= MOST_LANES && Integer.bitCount(lanes) <= 1;
  }

  /** How many the cluster began with. */
  public int nodes() {
    return partitionOfNode.size();
  }

  /** How many the cluster began with. */
  public int participants() {
    return nodes() + partitions;
  }

  /** Above the number of every participant that there can ever be. */
  public int capacity() {
    return participants() + MOST_ADDED;
  }

  /** Above the number of every participant and every lane. */
  public int capacityWithLanes() {
    return capacity() + partitions * LANE_NUMBERS;
  }

  /** Whether it is a hub or one of a hub's lanes, and so no node. */
  public boolean isHub(int participant) {
    return participant >= nodes() && (participant < participants() || isLane(participant));
  }

  public boolean isLane(int participant) {
    return participant >= capacity() && participant < capacityWithLanes();
  }

  /** The participant whose seats and lease it has: a lane's hub, or else itself. */
  public int hostOf(int participant) {
    return isLane(participant) ? hubOf(participant) : participant;
  }

  /** One of a hub's lanes of all sizes, from 0 and below {@link #LANE_NUMBERS}. */
  public int lane(int hub, int number) {
    return capacity() + partitionOf(hub) * LANE_NUMBERS + number;
  }

  /** The inverse of {@link #lane}. */
  public int numberOfLane(int lane) {
    return (lane - capacity()) % LANE_NUMBERS;
  }

  /** How many routers share the keys if each hub has so many lanes. */
  public int routers(int lanes) {
    return partitions * Math.max(1, lanes);
  }

  /** The one of those {@link #routers} that has a share, counted from 0. */
  public int router(int share, int lanes) {
    return lanes == 0 ? hub(share) : lane(hub(share / lanes), lanes - 1 + share % lanes);
  }

  /** Among how many lanes a hub's keys are divided when this one serves some of them. */
  public int lanesWith(int lane) {
    return Integer.highestOneBit(numberOfLane(lane) + 1);
  }

  /** The inverse of {@link #router}. */
  public int shareOf(int lane) {
    return (partitionOf(lane) - 1) * lanesWith(lane) + numberOfLane(lane) + 1;
  }

  public int hub(int partition) {
    return nodes() + partition;
  }

  /** That of an added node follows from its number, so nobody needs to have heard of the node. */
  public int partitionOf(int participant) {
    if (isLane(participant)) {
      return (participant - capacity()) / LANE_NUMBERS;
    } else if (participant >= participants()) {
      return participant % partitions;
    }
    return isHub(participant) ? participant - nodes() : partitionOfNode.get(participant);
  }

  /** The hub that serves a participant. A hub serves itself. */
  public int hubOf(int participant) {
    return hub(partitionOf(participant));
  }

  /** The nodes of a topology, retired or not, that a hub serves, in ascending order. */
  public int[] nodesOf(int hub, Topology topology) {
    return IntStream.concat(
            IntStream.range(0, nodes()), IntStream.range(participants(), topology.nodes().size()))
        .filter(node -> hubOf(node) == hub)
        .toArray();
  }

  /** Those of the first nodes that a hub serves, in ascending order. */
  public int[] nodesOf(int hub) {
    return IntStream.range(0, nodes()).filter(node -> hubOf(node) == hub).toArray();
  }

  /** The hub that owns the instances of a rule of {@code on epoch} or {@code on start}. */
  public int ownerOfGlobalRule(String name) {
    // Names that differ in a last digit have hashes that are close, so those are scattered first.
    long scattered = Integer.toUnsignedLong(name.hashCode() * 0x9E3779B9);
    return hub((int) ((scattered * partitions) >>> Integer.SIZE));
  }
}
