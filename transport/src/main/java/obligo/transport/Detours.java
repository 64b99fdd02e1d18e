package obligo.transport;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.transport.Envelope.Kind;
import obligo.transport.Envelope.Leg;

/**
 * Sends a monitor's packets, through a {@link Relay} if their own link is lost. Both ends of such a
 * link keep their majorities, so no change of leader would help them.
 *
 * <p>A monitor that gets no reply calls its peer. If that goes unanswered too, it pings all of the
 * peer's replicas through one relay after another. Both ends take the relay that a ping came
 * through, and each leaves it when a direct ping of its own is answered.
 */
final class Detours {
  /** A peer that has only moved to another replica has mostly answered by then. */
  private static final int SEEK_AFTER_MS = 2_000;

  private static final int PING_EVERY_MS = 1_000;
  private static final byte[] NOTHING = {};

  /** The relay that leads to one replica of a peer. */
  private static final class Detour {
    final Address relay;
    long pingAtMs = Long.MIN_VALUE;

    Detour(Address relay) {
      this.relay = relay;
    }
  }

  /** The search for a peer that has said nothing since it was called. */
  private static final class Search {
    long pingAtMs;
    int relay;

    Search(long pingAtMs) {
      this.pingAtMs = pingAtMs;
    }
  }

  private final Layout layout;
  private final int self;
  private final Wire wire;
  private final Map<Address, Detour> detours = new HashMap<>();
  private final Map<Integer, Search> searches = new HashMap<>();

  Detours(Layout layout, int self, Wire wire) {
    this.layout = layout;
    this.self = self;
    this.wire = wire;
  }

  void send(Address to, byte[] packet, long nowMs) {
    if (to.replica() == Address.EVERY_REPLICA) {
      call(to, packet, nowMs);
    } else if (!sendRound(to, packet, nowMs)) {
      wire.send(to, packet);
    }
  }

  /** Sends a packet that asks for a reply, both directly and by each detour that is known. */
  void call(Address to, byte[] packet, long nowMs) {
    wire.send(to, packet);
    for (int replica = 0; replica < Address.REPLICAS; replica++) {
      callRound(new Address(to.participant(), replica), packet, nowMs);
    }
    search(new Address(to.participant(), Address.EVERY_REPLICA), nowMs);
  }

  /**
   * Takes what has arrived, and hands on the packet in it, if there is one, with its sender.
   *
   * @throws BadInput if it is malformed, or came through a replica that is no relay for its sender
   */
  void receive(Address from, byte[] bytes, BiConsumer<Address, byte[]> packets) {
    if (!Envelope.isOne(bytes)) {
      searches.remove(from.participant());
      packets.accept(from, bytes);
      return;
    }
    Envelope envelope = Envelope.parse(bytes, layout.capacityWithLanes());
    if (envelope.leg() == Leg.FROM_RELAY) {
      receiveRound(from, envelope, packets);
    } else if (envelope.leg() == Leg.DIRECT && envelope.kind() == Kind.PING) {
      sendDirectly(from, Kind.PONG);
    } else if (envelope.leg() == Leg.DIRECT && envelope.kind() == Kind.PONG) {
      detours.remove(from);
    }
  }

  private void receiveRound(Address relay, Envelope envelope, BiConsumer<Address, byte[]> packets) {
    Address sender = envelope.other();
    if (sender.replica() == Address.EVERY_REPLICA
        || sender.participant() == self
        || relay.participant() != Relay.between(layout, self, sender.participant())) {
      throw new BadInput("A packet was passed on by a replica that may not");
    }
    searches.remove(sender.participant());
    if (envelope.kind() == Kind.PACKET) {
      packets.accept(sender, envelope.packet());
    } else {
      detours.put(sender, new Detour(relay));
    }
    if (envelope.kind() == Kind.PING) {
      sendThrough(relay, sender, Kind.PONG, NOTHING);
    }
  }

  /** The monitor there may be a new one, which must be shown the way back. */
  private void callRound(Address to, byte[] packet, long nowMs) {
    Detour detour = detours.get(to);
    if (detour != null) {
      sendThrough(detour.relay, to, Kind.PING, NOTHING);
      sendRound(to, packet, nowMs);
    }
  }

  /** Returns whether there is a detour to send it by. */
  private boolean sendRound(Address to, byte[] packet, long nowMs) {
    Detour detour = detours.get(to);
    if (detour == null) {
      return false;
    }
    sendThrough(detour.relay, to, Kind.PACKET, packet);
    if (detour.pingAtMs <= nowMs) {
      detour.pingAtMs = nowMs + PING_EVERY_MS;
      sendDirectly(to, Kind.PING);
    }
    return true;
  }

  private void search(Address everyReplica, long nowMs) {
    int peer = everyReplica.participant();
    Search search = searches.computeIfAbsent(peer, _ -> new Search(nowMs + SEEK_AFTER_MS));
    if (search.pingAtMs <= nowMs) {
      search.pingAtMs = nowMs + PING_EVERY_MS;
      // Seat 0 comes last, since it usually leads, and may be the very end that is out of reach.
      search.relay = (search.relay + 1) % Address.REPLICAS;
      var relay = new Address(Relay.between(layout, self, peer), search.relay);
      sendThrough(relay, everyReplica, Kind.PING, NOTHING);
    }
  }

  private void sendThrough(Address relay, Address to, Kind kind, byte[] packet) {
    wire.send(relay, new Envelope(Leg.TO_RELAY, kind, to, packet).toBytes());
  }

  private void sendDirectly(Address to, Kind kind) {
    wire.send(to, new Envelope(Leg.DIRECT, kind, to, NOTHING).toBytes());
  }
}
