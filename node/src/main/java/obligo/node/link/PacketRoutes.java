package obligo.node.link;

import java.util.List;
import java.util.Optional;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.node.deployment.Seats;
import obligo.transport.Address;

/**
 * Numbers the pairs of a sender's replica and a receiver's. Those of the first seats take one byte.
 * The routes of stand-ins follow, and then those of added nodes, which are spelt out, since two
 * processes need not have heard of the same ones. Last come those with a lane at one end: for each
 * route of the lane's hub, one for each lane at either end.
 */
final class PacketRoutes {
  record Route(Address from, Address to) {}

  private final Seats all;
  private final Seats first;
  private final Layout layout;
  private final long addresses;

  PacketRoutes(Seats seats) {
    all = seats;
    first = new Seats(seats.deployment().asFounded());
    layout = seats.deployment().layout();
    addresses = (long) layout.capacity() * Address.REPLICAS;
  }

  /** It is an error for both ends to be lanes. */
  long number(String sender, Address from, String receiver, Address to) {
    long ofHosts = numberOfHosts(sender, hostOf(from), receiver, hostOf(to));
    boolean isFromALane = layout.isLane(from.participant());
    if (!isFromALane && !layout.isLane(to.participant())) {
      return ofHosts;
    }
    int lane = layout.numberOfLane((isFromALane ? from : to).participant());
    return firstOfLanes() + (ofHosts * Layout.LANE_NUMBERS + lane) * 2 + (isFromALane ? 1 : 0);
  }

  /** Each of the three tiers before has no more routes than there are pairs of addresses. */
  private long firstOfLanes() {
    return 3 * addresses * addresses;
  }

  private Address hostOf(Address address) {
    return new Address(layout.hostOf(address.participant()), address.replica());
  }

  private long numberOfHosts(String sender, Address from, String receiver, Address to) {
    long before = 0;
    for (int tier = 0; tier < 2; tier++) {
      List<Address> froms = addressesOf(sender, tier);
      List<Address> tos = addressesOf(receiver, tier);
      if (froms.contains(from) && tos.contains(to)) {
        return before + (long) froms.indexOf(from) * tos.size() + tos.indexOf(to);
      }
      before += (long) froms.size() * tos.size();
    }
    return before + spelt(from) * addresses + spelt(to);
  }

  /**
   * Empty if it has a node that this process has yet to hear of.
   *
   * @throws BadInput if the sender speaks for a replica that is not its own
   */
  Optional<Route> read(String sender, String receiver, long number) {
    long ofLanes = number - firstOfLanes();
    if (ofLanes < 0) {
      return readHosts(sender, receiver, number);
    }
    int lane = (int) (ofLanes / 2 % Layout.LANE_NUMBERS);
    return readHosts(sender, receiver, ofLanes / 2 / Layout.LANE_NUMBERS)
        .map(
            hosts ->
                ofLanes % 2 == 1
                    ? new Route(laneOf(hosts.from, lane, sender), hosts.to)
                    : new Route(hosts.from, laneOf(hosts.to, lane, sender)));
  }

  private Address laneOf(Address hub, int number, String sender) {
    if (!layout.isHub(hub.participant())) {
      throw new BadInput(sender + " named a lane that its replica does not hold");
    }
    return new Address(layout.lane(hub.participant(), number), hub.replica());
  }

  private Optional<Route> readHosts(String sender, String receiver, long number) {
    long left = number;
    for (int tier = 0; tier < 2; tier++) {
      List<Address> froms = addressesOf(sender, tier);
      List<Address> tos = addressesOf(receiver, tier);
      if (left < (long) froms.size() * tos.size()) {
        return Optional.of(
            new Route(froms.get((int) left / tos.size()), tos.get((int) left % tos.size())));
      }
      left -= (long) froms.size() * tos.size();
    }
    if (left < addresses * addresses) {
      var route = new Route(address(left / addresses), address(left % addresses));
      if (all.of(route.from.participant()).isEmpty() || all.of(route.to.participant()).isEmpty()) {
        return Optional.empty();
      } else if (all.heldOrStoodInForBy(sender).contains(route.from)
          && all.heldOrStoodInForBy(receiver).contains(route.to)) {
        return Optional.of(route);
      }
    }
    throw new BadInput(sender + " sent a packet from a replica that it does not hold");
  }

  private List<Address> addressesOf(String process, int tier) {
    return tier == 0 ? first.heldBy(process) : first.heldOrStoodInForBy(process);
  }

  private static long spelt(Address address) {
    return (long) address.participant() * Address.REPLICAS + address.replica();
  }

  private static Address address(long spelt) {
    return new Address((int) (spelt / Address.REPLICAS), (int) (spelt % Address.REPLICAS));
  }
}
