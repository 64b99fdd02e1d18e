package obligo.monitor.post;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.monitor.Address;
import obligo.monitor.Deposed;
import obligo.monitor.Wire;
import obligo.monitor.time.Pace;

/** One monitor's packets, in and out. A hub's also carry other monitors' parcels. */
public final class Post {
  /** What the post needs of its monitor. */
  public interface Office {
    /** Called once for each peer. */
    Correspondent correspondent(int participant);

    /** Takes a message between an owner and its registrar. */
    void logMessage(Address from, byte[] message);

    /** A packet is about to leave for this participant, and may take messages for the log. */
    void enclose(int participant, Consumer<byte[]> logMessages);
  }

  private record Arrival(Address from, Frame frame) {}

  private static final int FULL_PACKET_BYTES = 1 << 20;
  private static final int MOST_ARRIVALS_BEFORE_LEASE = 4096;

  /** How long a hub holds a parcel for company, in hundredths of an epoch. */
  private static final int HOLD_FOR_HUB = 10;

  private static final int HOLD_FOR_NODE = 45;

  private final Layout layout;
  private final int self;
  private final Wire wire;
  private final Pace pace;
  private final Office office;
  private final Routes routes;
  private final Int2ObjectMap<Peer> peers = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<Hop> hops = new Int2ObjectOpenHashMap<>();
  private final Int2IntMap seats = new Int2IntOpenHashMap();
  private final Set<Peer> busyPeers = new LinkedHashSet<>();
  private final Set<Hop> busyHops = new LinkedHashSet<>();
  private List<Arrival> arrivals = new ArrayList<>();
  private int incarnation;
  private long earliestMs = Peer.NEVER;

  public Post(Layout layout, int self, boolean relay, Wire wire, Pace pace, Office office) {
    this.layout = layout;
    this.self = self;
    this.wire = wire;
    this.pace = pace;
    this.office = office;
    this.routes =
        new Routes(layout, self, relay, to -> wire.prepare(new Address(to, seats.get(to))));
    seats.defaultReturnValue(Address.EVERY_SEAT);
  }

  /** Letters can be exchanged once the monitor has its lease, and so its incarnation. */
  public void open(int leased) {
    incarnation = leased;
    busyPeers.forEach(this::noteTimers);
  }

  /**
   * Unpacks a packet, for the next {@link #deliver}. Only a hub may speak for another, or be asked
   * to.
   */
  public void receive(Address from, byte[] packet) {
    int sender = from.participant();
    List<Frame> frames = Frame.readAll(sender, self, layout.participants(), packet);
    for (Frame frame : frames) {
      if ((frame.origin() != sender && !layout.isHub(sender))
          || (frame.destination() != self && !layout.isHub(self))
          || frame.origin() == self) {
        throw new BadInput("Participant " + sender + " sent a parcel that is not its to send");
      }
    }
    frames.forEach(frame -> arrivals.add(new Arrival(from, frame)));
  }

  public void deliver() {
    List<Arrival> due = arrivals;
    arrivals = new ArrayList<>();
    for (Arrival arrival : due) {
      try {
        deliver(arrival);
      } catch (BadInput _) {
        // It is never acknowledged, so its sender can hold up nobody but itself.
      }
    }
  }

  /** Offers again the letter that a correspondent declined. */
  public void redeliver(int participant) {
    Peer peer = peer(participant);
    peer.deliver();
    watch(peer);
  }

  /** Learns where a participant runs. It need not be a peer yet. */
  public void meet(int participant, int itsIncarnation, int seat) {
    if (participant == self) {
      if (incarnation > 0 && itsIncarnation > incarnation) {
        throw new Deposed("a later monitor has the lease");
      }
      return;
    }
    Peer peer = peer(participant);
    if (itsIncarnation > peer.incarnation()) {
      seats.put(participant, seat);
      peer.restart(itsIncarnation);
      watch(peer);
    } else if (itsIncarnation == peer.incarnation() && seat != Address.EVERY_SEAT) {
      seats.put(participant, seat);
    }
  }

  public Correspondent correspondent(int participant) {
    return peer(participant).correspondent;
  }

  /** Whether the peer has lately shown that it hears us. */
  public boolean isResponsive(int participant) {
    return peer(participant).isResponsive();
  }

  public boolean isOverdue(int participant) {
    return peer(participant).isOverdue();
  }

  /** This peer's correspondent has a letter, which must leave by the deadline. */
  public void hurry(int participant, long deadlineMs) {
    Peer peer = peer(participant);
    if (peer.hurry(deadlineMs)) {
      watch(peer);
    }
  }

  /** There is something for {@link Office#enclose}, which must leave by the deadline. */
  public void hurryEnclosure(int participant, long deadlineMs, boolean toEverySeat) {
    Hop hop = hop(participant);
    hop.toEverySeat |= toEverySeat;
    hurry(hop, deadlineMs);
  }

  public void sendLogMessage(Address to, byte[] message, long deadlineMs) {
    Frame frame = new Frame(self, to.participant(), true, message);
    if (to.seat() == seats.get(to.participant())) {
      add(hop(to.participant()), frame);
      hurry(hop(to.participant()), deadlineMs);
    } else {
      Hop aside = new Hop(to.participant());
      frame.write(self, to.participant(), aside.packet);
      wire.send(to, aside.take(pace.nowMs()));
    }
  }

  /** Sends what is due, and what may as well go with it. Returns when something is due next. */
  public long flush() {
    long horizonMs = pace.horizonMs();
    if (earliestMs > horizonMs) {
      return earliestMs;
    }
    for (Peer peer : busyPeers) {
      peer.checkResend();
      if (incarnation > 0 && peer.dueMs() <= horizonMs) {
        hurry(hopTo(peer), pace.nowMs());
      }
    }
    for (Peer peer : List.copyOf(busyPeers)) {
      Hop hop = hopTo(peer);
      if (incarnation > 0
          && hop.dueMs <= horizonMs
          && peer.dueMs() <= Math.max(horizonMs, hop.nextChanceMs(pace.nowMs()))) {
        hop.toEverySeat |= hop.participant == peer.participant && peer.isLost();
        peer.send(
            incarnation,
            parcel -> post(hop, new Frame(self, peer.participant, false, parcel.encode())));
      }
    }
    for (Hop hop : List.copyOf(busyHops)) {
      if (hop.dueMs <= horizonMs) {
        office.enclose(
            hop.participant, message -> add(hop, new Frame(self, hop.participant, true, message)));
        send(hop);
        hop.dueMs = Peer.NEVER;
        hop.toEverySeat = false;
        busyHops.remove(hop);
      }
    }
    earliestMs = Peer.NEVER;
    busyPeers.removeIf(Peer::isIdle);
    if (incarnation > 0) {
      busyPeers.forEach(this::noteTimers);
    }
    busyHops.forEach(hop -> earliestMs = Math.min(earliestMs, hop.dueMs));
    return earliestMs;
  }

  private void deliver(Arrival arrival) {
    Frame frame = arrival.frame;
    routes.heardFrom(arrival.from.participant(), pace.nowMs());
    if (frame.forLog()) {
      office.logMessage(arrival.from, frame.body());
    } else if (frame.destination() != self) {
      relay(arrival.from.participant(), frame);
    } else if (incarnation > 0) {
      boolean direct = frame.origin() == arrival.from.participant();
      open(
          frame.origin(),
          direct ? arrival.from.seat() : Address.EVERY_SEAT,
          Parcel.decode(frame.body()));
    } else if (arrivals.size() < MOST_ARRIVALS_BEFORE_LEASE) {
      arrivals.add(arrival);
    }
  }

  /** No parcel passes more than two hubs, so none can go round in circles. */
  private void relay(int sender, Frame frame) {
    Parcel.Label label = Parcel.Label.of(frame.body());
    Route route = label.detour() || layout.isHub(sender) ? Route.DIRECT : Route.USUAL;
    Hop hop = hop(routes.nextHop(frame.destination(), route, pace.nowMs()));
    post(hop, frame);
    long holdMs = pace.patientMs(layout.isHub(hop.participant) ? HOLD_FOR_HUB : HOLD_FOR_NODE);
    hurry(hop, label.urgent() ? pace.soonMs() : pace.nowMs() + holdMs);
  }

  private void open(int origin, int seat, Parcel parcel) {
    if (layout.isHub(origin)) {
      meet(self, parcel.receiver(), seat);
    }
    meet(origin, parcel.sender(), seat);
    Peer peer = peer(origin);
    if (parcel.sender() == peer.incarnation()) {
      if (parcel.receiver() == incarnation) {
        peer.receive(parcel);
      } else if (parcel.receiver() < incarnation) {
        peer.introduce();
      }
      watch(peer);
    }
  }

  private Hop hopTo(Peer peer) {
    return hop(routes.nextHop(peer.participant, peer.route(), pace.nowMs()));
  }

  private void post(Hop hop, Frame frame) {
    routes.count(frame.destination(), frame.body().length, pace.nowMs());
    add(hop, frame);
  }

  private void add(Hop hop, Frame frame) {
    frame.write(self, hop.participant, hop.packet);
    if (hop.packet.size() >= FULL_PACKET_BYTES) {
      send(hop);
    }
  }

  private void send(Hop hop) {
    if (hop.packet.size() > 0) {
      int seat = hop.toEverySeat ? Address.EVERY_SEAT : seats.get(hop.participant);
      wire.send(new Address(hop.participant, seat), hop.take(pace.nowMs()));
    }
  }

  private void hurry(Hop hop, long deadlineMs) {
    hop.dueMs = Math.min(hop.dueMs, deadlineMs);
    earliestMs = Math.min(earliestMs, deadlineMs);
    busyHops.add(hop);
  }

  private void watch(Peer peer) {
    if (!peer.isIdle()) {
      noteTimers(peer);
      busyPeers.add(peer);
    }
  }

  private void noteTimers(Peer peer) {
    earliestMs = Math.min(earliestMs, Math.min(peer.dueMs(), peer.resendAtMs()));
  }

  private Peer peer(int participant) {
    return peers.computeIfAbsent(
        participant, _ -> new Peer(participant, office.correspondent(participant), pace));
  }

  private Hop hop(int participant) {
    return hops.computeIfAbsent(participant, _ -> new Hop(participant));
  }
}
