package obligo.model;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Who takes part in monitoring. Participants are numbered: first the nodes, then one hub for each
 * partition of the verdict log, and then the nodes that were added later. A hub logs the verdicts
 * of its nodes, relays their thin flows, and owns a share of the rules that no event triggers.
 *
 * @param partitionOfNode for each of the first nodes, the partition that keeps its verdicts
 */
public record Layout(List<Integer> partitionOfNode, int partitions) {
  /** How many nodes can be added in the life of a cluster. */
  public static final int MOST_ADDED = 1_024;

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

  public boolean isHub(int participant) {
    return participant >= nodes() && participant < participants();
  }

  public int hub(int partition) {
    return nodes() + partition;
  }

  /** That of an added node follows from its number, so nobody needs to have heard of the node. */
  public int partitionOf(int participant) {
    if (participant >= participants()) {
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
