package obligo.node.deployment;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.transport.Address;

/** Who sits where, both ways round. It stays the same for the life of a cluster. */
public final class Seats {
  private final Deployment deployment;
  private final Map<String, List<Address>> held = new HashMap<>();

  public Seats(Deployment deployment) {
    this.deployment = deployment;
    int participants = deployment.layout().participants();
    for (int participant = 0; participant < participants; participant++) {
      List<String> seats = deployment.seats(participant);
      for (int seat = 0; seat < seats.size(); seat++) {
        held.computeIfAbsent(seats.get(seat), _ -> new ArrayList<>())
            .add(new Address(participant, seat));
      }
    }
    held.replaceAll((_, addresses) -> List.copyOf(addresses));
  }

  /** The processes that hold a participant's replicas, by seat. */
  public List<String> of(int participant) {
    return deployment.seats(participant);
  }

  /** The seats of one process, in an order that all processes agree on. */
  public List<Address> heldBy(String process) {
    return held.getOrDefault(process, List.of());
  }
}
