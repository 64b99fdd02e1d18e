package obligo.model;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Who takes part in monitoring. Participants are numbered: first the nodes, then one hub for each
 * partition of the verdict log. A hub logs the verdicts of its nodes, relays their thin flows, and
 * owns a share of the rules that no event triggers.
 *
 * @param partitionOfNode for each node, the partition that keeps its verdicts
 */
public record Layout(List<Integer> partitionOfNode, int partitions) {
  public int nodes() {
    return partitionOfNode.size();
  }

  public int participants() {
    return nodes() + partitions;
  }

  public boolean isHub(int participant) {
    return participant >= nodes();
  }

  public int hub(int partition) {
    return nodes() + partition;
  }

  public int partitionOf(int participant) {
    return isHub(participant) ? participant - nodes() : partitionOfNode.get(participant);
  }

  /** The hub that serves a participant. A hub serves itself. */
  public int hubOf(int participant) {
    return hub(partitionOf(participant));
  }

  /** The nodes that a hub serves, in ascending order. */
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
