package obligo.testbed.oracle;

import java.util.BitSet;
import java.util.List;

/** Which epochs some nodes have completed, counted in advance so that a question takes no loop. */
final class Coverage {
  /** What the epochs of one node were marked with. */
  static final class Marks {
    final BitSet complete = new BitSet();
    final BitSet restated = new BitSet();
  }

  private final List<Integer> nodes;
  private final BitSet members = new BitSet();
  private final int epochs;
  private final int[] incompleteNodes;
  private final int[] incompleteEpochsBefore;
  private final int[] nodesAfterGap;
  private final int[] statesFrom;

  Coverage(List<Integer> nodes, List<Marks> marksOfNode, int epochs) {
    this.nodes = nodes;
    this.epochs = epochs;
    incompleteNodes = new int[epochs];
    incompleteEpochsBefore = new int[epochs + 1];
    nodesAfterGap = new int[epochs];
    statesFrom = new int[epochs];
    for (int node : nodes) {
      members.set(node);
      add(marksOfNode.get(node));
    }
    for (int epoch = 0; epoch < epochs; epoch++) {
      incompleteEpochsBefore[epoch + 1] =
          incompleteEpochsBefore[epoch] + Math.min(1, incompleteNodes[epoch]);
    }
  }

  private void add(Marks marks) {
    boolean afterGap = false;
    int from = 0;
    for (int epoch = 0; epoch < epochs; epoch++) {
      if (!marks.complete.get(epoch)) {
        incompleteNodes[epoch]++;
        afterGap = true;
        from = epoch + 1;
      } else if (marks.restated.get(epoch)) {
        afterGap = false;
        from = epoch;
      }
      nodesAfterGap[epoch] += afterGap ? 1 : 0;
      statesFrom[epoch] = from;
    }
  }

  List<Integer> nodes() {
    return nodes;
  }

  boolean includes(int node) {
    return members.get(node);
  }

  int incompleteNodes(long epoch) {
    return epoch < epochs ? incompleteNodes[(int) epoch] : nodes.size();
  }

  boolean isComplete(long first, long last) {
    return last < epochs
        && incompleteEpochsBefore[(int) last + 1] == incompleteEpochsBefore[(int) first];
  }

  /** The nodes at which a state is unknown, unless its key has had an event since their gap. */
  int nodesAfterGap(long epoch) {
    return epoch < epochs ? nodesAfterGap[(int) epoch] : nodes.size();
  }

  /** For a single node: the first epoch whose events still bear on its states in this one. */
  long statesFrom(long epoch) {
    return epoch < epochs ? statesFrom[(int) epoch] : epoch + 1;
  }
}
