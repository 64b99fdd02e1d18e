package obligo.monitor.post;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import obligo.model.Layout;
import obligo.monitor.Address;
import obligo.monitor.Wire;
import obligo.monitor.time.Pace;

/** Moves parcels one step nearer to their destinations, and round hubs that have fallen silent. */
final class Hops {
  /** How long a hub holds a parcel for company, in hundredths of an epoch. */
  private static final int HOLD_FOR_HUB = 10;

  static final int HOLD_FOR_NODE = 45;
  private static final int HOLD_FOR_TURN = 90;

  private final Layout layout;
  private final int self;
  private final Wire wire;
  private final Pace pace;
  private final Routes routes;
  private final Turn turn;
  private final Int2ObjectMap<Hop> hops = new Int2ObjectOpenHashMap<>();
  private final byte[] seats;
  private final Set<Hop> busy = new LinkedHashSet<>();
  private long dueMs = Peer.NEVER;

  Hops(Layout layout, int self, boolean relay, Wire wire, Pace pace) {
    this.layout = layout;
    this.self = self;
    this.wire = wire;
    this.pace = pace;
    this.turn = new Turn(pace);
    this.seats = new byte[layout.participants()];
    Arrays.fill(seats, (byte) Address.EVERY_SEAT);
    this.routes =
        new Routes(
            layout,
            self,
            relay,
            wire.overheadBytes(),
            to -> wire.prepare(new Address(to, seatOf(to))));
  }

  long dueMs() {
    return dueMs;
  }

  int seatOf(int participant) {
    return seats[participant];
  }

  void locate(int participant, int seat) {
    seats[participant] = (byte) seat;
  }

  /** The participant has a new monitor, which is not to blame for the silence of the last. */
  void replace(int participant, int seat) {
    locate(participant, seat);
    routes.trust(participant);
    Hop hop = hops.get(participant);
    if (hop != null) {
      List<Parcel> orphans = hop.custody.takeBack();
      // Those for the participant itself were written to its old monitor.
      orphans.stream()
          .filter(parcel -> parcel.destination() != participant)
          .forEach(this::sendAgain);
    }
  }

  Hop to(int neighbour) {
    return hops.computeIfAbsent(neighbour, _ -> new Hop(neighbour));
  }

  Hop towards(int destination, Route route) {
    return to(routes.nextHop(destination, route, pace.nowMs()));
  }

  void hurry(Hop hop, long deadlineMs) {
    if (deadlineMs < hop.dueMs()) {
      hop.hurry(deadlineMs);
      dueMs = Math.min(dueMs, deadlineMs);
      busy.add(hop);
    }
  }

  void add(Hop hop, Parcel parcel) {
    routes.count(parcel.destination(), parcel.weight(), pace.nowMs());
    hop.add(parcel);
    sendIfFull(hop);
  }

  void add(Hop hop, byte[] logMessage) {
    hop.add(logMessage);
    sendIfFull(hop);
  }

  /** For a replica that we do not take for its participant's leader. */
  void sendAside(Address to, byte[] logMessage) {
    send(to, new Packet(Packet.UNNUMBERED, List.of(), Turn.UNTOLD, List.of(logMessage), List.of()));
  }

  /** Takes a packet's receipts, and relays its parcels for others. */
  void take(int sender, Packet packet) {
    Hop back = to(sender);
    routes.noteCall(sender, pace.nowMs());
    if (packet.turn() == Turn.KEPT) {
      turn.noteKept();
    } else if (packet.turn() != Turn.UNTOLD) {
      back.beforeTurnMs = turn.read(packet.turn());
    }
    for (int number : packet.receipts()) {
      routes.trust(sender);
      back.custody.release(number).forEach(this::sendAgain);
    }
    long passedOnMs = pace.nowMs();
    for (Parcel parcel : packet.parcels()) {
      routes.count(parcel.origin(), parcel.weight(), pace.nowMs());
      if (parcel.destination() != self) {
        passedOnMs = Math.max(passedOnMs, relay(sender, parcel));
      }
    }
    if (packet.number() != Packet.UNNUMBERED) {
      hurry(back, back.oweReceipt(packet.number(), passedOnMs, pace.nowMs()));
    }
  }

  /** Sends the packets that are due by the horizon, with whatever {@code enclosures} adds. */
  void flush(long horizonMs, BiConsumer<Integer, Consumer<byte[]>> enclosures) {
    for (Hop hop : List.copyOf(busy)) {
      if (hop.custody.isOverdue(pace.nowMs())) {
        recover(hop);
      }
    }
    for (Hop hop : List.copyOf(busy)) {
      if (hop.dueMs() <= horizonMs) {
        enclosures.accept(hop.participant, message -> add(hop, message));
        if (!hop.isEmpty(pace.nowMs())) {
          send(hop);
        }
        hop.rest();
      }
    }
    busy.removeIf(hop -> hop.wakeMs() == Peer.NEVER);
    dueMs = Peer.NEVER;
    busy.forEach(hop -> dueMs = Math.min(dueMs, hop.wakeMs()));
  }

  /**
   * No parcel passes more than two hubs, so none can go round in circles. Returns when it will have
   * left.
   */
  private long relay(int sender, Parcel parcel) {
    boolean lastHub = parcel.handling().detour() || layout.isHub(sender);
    Hop hop = towards(parcel.destination(), lastHub ? Route.DIRECT : Route.USUAL);
    add(hop, parcel);
    hurry(hop, parcel.handling().urgent() ? pace.soonMs() : holdUntilMs(hop));
    return hop.dueMs();
  }

  private long holdUntilMs(Hop hop) {
    long nowMs = pace.nowMs();
    if (hop.beforeTurnMs >= nowMs && hop.beforeTurnMs <= nowMs + pace.patientMs(HOLD_FOR_TURN)) {
      return hop.beforeTurnMs;
    }
    return nowMs + pace.patientMs(layout.isHub(hop.participant) ? HOLD_FOR_HUB : HOLD_FOR_NODE);
  }

  /** There are ways round a silent hub. A silent node can only be tried again. */
  private void recover(Hop hop) {
    if (layout.isHub(hop.participant)) {
      routes.avoid(hop.participant, pace.nowMs());
      hop.custody.takeBack().forEach(this::sendAgain);
    } else {
      hop.custody.takeProbe(pace.nowMs()).forEach(hop::add);
      hurry(hop, pace.nowMs());
    }
  }

  /** If there is no other way, it is left for its sender to miss the acknowledgement. */
  private void sendAgain(Parcel parcel) {
    Hop hop = towards(parcel.destination(), Route.USUAL);
    if (!routes.isSilent(hop.participant, pace.nowMs())) {
      add(hop, parcel.urgently());
      hurry(hop, pace.nowMs());
    }
  }

  private void sendIfFull(Hop hop) {
    if (hop.isFull()) {
      send(hop);
    }
  }

  private void send(Hop hop) {
    int seat = hop.toEverySeat ? Address.EVERY_SEAT : seatOf(hop.participant);
    send(new Address(hop.participant, seat), hop.take(turnFor(hop), pace.nowMs()));
  }

  private int turnFor(Hop hop) {
    if (layout.isHub(self)) {
      return hop.dueMs() == hop.beforeTurnMs ? Turn.KEPT : Turn.UNTOLD;
    }
    return hop.participant == layout.hubOf(self) ? turn.tell() : Turn.UNTOLD;
  }

  private void send(Address to, Packet packet) {
    wire.send(to, new PacketCodec(layout.participants(), self, to.participant()).write(packet));
  }
}
