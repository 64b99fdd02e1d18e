package obligo.monitor.post;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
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

    /** Every correspondent whose letter is due has been asked to draft it. */
    default void drafted() {}
  }

  private record Arrival(Address from, Packet packet) {}

  private static final int MOST_PARCELS_BEFORE_LEASE = 4096;

  private final Layout layout;
  private final int self;
  private final Pace pace;
  private final Office office;
  private final Hops hops;
  private final Int2ObjectMap<Peer> peers = new Int2ObjectOpenHashMap<>();
  private final int[] incarnations;
  private final Set<Peer> busyPeers = new LinkedHashSet<>();
  private final Map<Integer, String> malformedLogMessages = new TreeMap<>();
  private final Queue<Arrival> arrivals = new ArrayDeque<>();
  private final Queue<Runnable> beforeLease = new ArrayDeque<>(0);
  private int incarnation;
  private long peersDueMs = Peer.NEVER;

  public Post(Layout layout, int self, boolean relay, Wire wire, Pace pace, Office office) {
    this.layout = layout;
    this.self = self;
    this.pace = pace;
    this.office = office;
    this.incarnations = new int[layout.participants()];
    this.hops = new Hops(layout, self, relay, wire, pace);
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
  public void receive(Address from, byte[] bytes) {
    int sender = from.participant();
    Packet packet = new PacketCodec(layout.participants(), sender, self).read(bytes);
    for (Parcel parcel : packet.parcels()) {
      if ((parcel.origin() != sender && !layout.isHub(sender))
          || (parcel.destination() != self && !layout.isHub(self))
          || parcel.origin() == self) {
        throw new BadInput("Participant " + sender + " sent a parcel that is not its to send");
      }
    }
    arrivals.add(new Arrival(from, packet));
  }

  public void deliver() {
    while (incarnation > 0 && !beforeLease.isEmpty()) {
      beforeLease.remove().run();
    }
    while (!arrivals.isEmpty()) {
      Arrival arrival = arrivals.remove();
      deliver(arrival.from, arrival.packet);
    }
  }

  /** Offers again the letter that a correspondent declined. */
  public void redeliver(int participant) {
    Peer peer = peer(participant);
    peer.deliver();
    watch(peer);
  }

  /** The peers whose letters are read no more, each with what was malformed. */
  public Map<Integer, String> spoiled() {
    Map<Integer, String> spoiled = new TreeMap<>(malformedLogMessages);
    peers.forEach(
        (number, peer) -> peer.spoiledBecause().ifPresent(why -> spoiled.put(number, why)));
    return spoiled;
  }

  /** Learns where a participant runs. It need not be a peer yet. */
  public void meet(int participant, int itsIncarnation, int seat) {
    if (participant == self) {
      if (incarnation > 0 && itsIncarnation > incarnation) {
        throw new Deposed("a later monitor has the lease");
      }
      return;
    }
    if (itsIncarnation > incarnations[participant]) {
      // Most participants never write to each other, so a lease alone does not make them peers.
      boolean isNear = layout.isHub(participant) || layout.hubOf(participant) == self;
      Peer peer = isNear ? peer(participant) : peers.get(participant);
      incarnations[participant] = itsIncarnation;
      hops.replace(participant, seat);
      if (peer != null) {
        peer.restart(itsIncarnation);
        watch(peer);
      }
      if (layout.isHub(participant)) {
        repeatWhatWentBy(participant);
      }
    } else if (itsIncarnation == incarnations[participant] && seat != Address.EVERY_SEAT) {
      hops.locate(participant, seat);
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
    Hop hop = hops.to(participant);
    hop.toEverySeat |= toEverySeat;
    hops.hurry(hop, deadlineMs);
  }

  public void sendLogMessage(Address to, byte[] message, long deadlineMs) {
    if (to.seat() == hops.seatOf(to.participant())) {
      hops.add(hops.to(to.participant()), message);
      hops.hurry(hops.to(to.participant()), deadlineMs);
    } else {
      hops.sendAside(to, message);
    }
  }

  /** Sends what is due, and what may as well go with it. Returns when something is due next. */
  public long flush() {
    long horizonMs = pace.horizonMs();
    if (Math.min(peersDueMs, hops.dueMs()) <= horizonMs) {
      if (incarnation > 0 && peersDueMs <= horizonMs + Hop.LONGEST_INTERVAL_MS) {
        writeLetters(horizonMs);
      }
      hops.flush(horizonMs, office::enclose);
    }
    return Math.min(peersDueMs, hops.dueMs());
  }

  /** A hub that is gone cannot make good what it had given receipts for, and then lost. */
  private void repeatWhatWentBy(int hub) {
    for (Peer peer : busyPeers) {
      if (layout.hubOf(self) == hub || layout.hubOf(peer.participant) == hub) {
        peer.repeatWhatWasVouchedFor();
        noteTimers(peer);
      }
    }
  }

  private void writeLetters(long horizonMs) {
    List<Peer> soonDue = new ArrayList<>();
    for (Peer peer : busyPeers) {
      peer.checkResend();
      if (peer.dueMs() <= horizonMs && pace.awaitsTurn() && goesDirect(peer)) {
        peer.linger(pace.patientMs(Hops.HOLD_FOR_NODE));
      }
      if (peer.dueMs() <= horizonMs + Hop.LONGEST_INTERVAL_MS) {
        soonDue.add(peer);
      }
      if (peer.dueMs() <= horizonMs) {
        hops.hurry(hops.towards(peer.participant, peer.route()), pace.nowMs());
        peer.correspondent.draft();
      }
    }
    office.drafted();
    for (Peer peer : soonDue) {
      Hop hop = hops.towards(peer.participant, peer.route());
      if (hop.dueMs() <= horizonMs
          && peer.dueMs() <= Math.max(horizonMs, hop.nextChanceMs(pace.nowMs()))) {
        boolean direct = hop.participant == peer.participant;
        hop.toEverySeat |= direct && peer.isLost();
        boolean vouchedFor = !direct && !layout.isHub(self) && !layout.isHub(peer.participant);
        peer.send(self, incarnation, vouchedFor, parcel -> hops.add(hop, parcel));
      }
    }
    peersDueMs = Peer.NEVER;
    busyPeers.removeIf(Peer::isIdle);
    busyPeers.forEach(this::noteTimers);
  }

  /** Such a letter has the time in hand that a hub would have held it for. */
  private boolean goesDirect(Peer peer) {
    return !layout.isHub(self)
        && !layout.isHub(peer.participant)
        && hops.towards(peer.participant, peer.route()).participant == peer.participant;
  }

  private void deliver(Address from, Packet packet) {
    hops.take(from.participant(), packet);
    for (byte[] message : packet.logMessages()) {
      try {
        office.logMessage(from, message);
        malformedLogMessages.remove(from.participant());
      } catch (BadInput e) {
        // It is never acknowledged, so its sender can hold up nobody but itself.
        malformedLogMessages.put(from.participant(), "a message for the log: " + e.getMessage());
      }
    }
    for (Parcel parcel : packet.parcels()) {
      if (parcel.destination() != self) {
        continue;
      }
      int seat = parcel.origin() == from.participant() ? from.seat() : Address.EVERY_SEAT;
      if (incarnation > 0) {
        open(parcel, seat);
      } else if (beforeLease.size() < MOST_PARCELS_BEFORE_LEASE) {
        beforeLease.add(() -> open(parcel, seat));
      }
    }
  }

  private void open(Parcel parcel, int seat) {
    if (layout.isHub(parcel.origin())) {
      meet(self, parcel.receiver(), seat);
    }
    meet(parcel.origin(), parcel.sender(), seat);
    Peer peer = peer(parcel.origin());
    if (parcel.sender() == peer.incarnation()) {
      if (parcel.receiver() == incarnation) {
        peer.receive(parcel);
      } else if (parcel.receiver() < incarnation) {
        peer.introduce();
      }
      watch(peer);
    }
  }

  private void watch(Peer peer) {
    if (!peer.isIdle()) {
      noteTimers(peer);
      busyPeers.add(peer);
    }
  }

  private void noteTimers(Peer peer) {
    if (incarnation > 0) {
      peersDueMs = Math.min(peersDueMs, Math.min(peer.dueMs(), peer.resendAtMs()));
    }
  }

  private Peer peer(int participant) {
    return peers.computeIfAbsent(
        participant,
        _ ->
            new Peer(
                participant, incarnations[participant], office.correspondent(participant), pace));
  }
}
