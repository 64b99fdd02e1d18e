package obligo.engine;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.engine.rules.JournalReach;
import obligo.model.PerNode;
import obligo.planner.Plan;

/**
 * A hub's account of who needs which journal. A <b>claim</b> is an epoch: its owner will ask for
 * nothing of that journal but what instances of that epoch or of later ones can read. One that has
 * not been heard from claims every journal that its rules can read, from the start.
 */
final class JournalClaims {
  private static final PerNode UNHEARD = PerNode.everywhere(0);

  private final JournalReach reach = new JournalReach();

  /** Those of this hub and of its nodes, and for each other hub those of its whole partition. */
  private final Map<Integer, PerNode> claims = new HashMap<>();

  void addPlan(Plan plan, long start) {
    reach.add(plan, start);
  }

  void take(int participant, PerNode claimed) {
    claims.put(participant, claimed);
  }

  /**
   * A version that the hub does not know may let any node read any journal. But it begins after the
   * hub's next epoch, which the hub therefore claims of all journals.
   */
  PerNode ofPartition(int hub, int[] nodes) {
    PerNode least = claimOf(hub);
    for (int node : nodes) {
      least = least.combine(reach.narrow(node, claimOf(node)), Math::min);
    }
    return least;
  }

  PerNode ofCluster(PerNode ofPartition, int[] otherHubs) {
    return IntStream.of(otherHubs)
        .mapToObj(this::claimOf)
        .reduce(ofPartition, (one, other) -> one.combine(other, Math::min));
  }

  private PerNode claimOf(int participant) {
    return claims.getOrDefault(participant, UNHEARD);
  }
}
