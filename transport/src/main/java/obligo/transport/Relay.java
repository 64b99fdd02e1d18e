package obligo.transport;

import obligo.model.BadInput;
import obligo.model.Layout;

/**
 * What every replica of a partition does, whether it leads or not: it passes packets on between two
 * monitors that cannot reach each other. It keeps nothing, so any thread may do it.
 */
public final class Relay {
  private Relay() {}

  /** Whether a packet is to be passed on, and is not for the monitor of the replica that got it. */
  public static boolean takes(byte[] packet) {
    return Envelope.isForARelay(packet);
  }

  /**
   * Who wrote a packet that has come from this address, which may be a relay's.
   *
   * @throws BadInput if it is malformed
   */
  public static int writerOf(Layout layout, Address from, byte[] packet) {
    Envelope envelope =
        Envelope.isOne(packet) ? Envelope.parse(packet, layout.capacityWithLanes()) : null;
    return (envelope != null && envelope.leg() == Envelope.Leg.FROM_RELAY ? envelope.other() : from)
        .participant();
  }

  /**
   * Passes on a packet that it {@link #takes}, and says who sent it.
   *
   * @throws BadInput if it is malformed, or this replica is no relay for the two
   */
  public static void forward(Layout layout, Address self, Address from, byte[] packet, Wire wire) {
    Envelope envelope = Envelope.parse(packet, layout.capacityWithLanes());
    if (self.participant() != between(layout, from.participant(), envelope.other().participant())) {
      throw new BadInput("A packet is to be passed on by a replica that may not");
    }
    wire.send(
        envelope.other(),
        new Envelope(Envelope.Leg.FROM_RELAY, envelope.kind(), from, envelope.packet()).toBytes());
  }

  /**
   * The hub whose replicas relay for two participants. If either is a hub, it is one of them, so
   * nobody can speak for a node to its hub but that hub's own replicas.
   */
  static int between(Layout layout, int one, int other) {
    if (layout.isHub(one) != layout.isHub(other)) {
      return layout.hubOf(layout.isHub(one) ? one : other);
    }
    return layout.hubOf(Math.max(one, other));
  }
}
