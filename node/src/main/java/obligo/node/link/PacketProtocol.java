package obligo.node.link;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import obligo.model.BadInput;
import obligo.node.deployment.Seats;
import obligo.node.link.Frames.Frame;
import obligo.transport.Address;
import obligo.transport.Wire;

/**
 * Carries packets between monitors. A frame's tag is its route: which of the sender's replicas it
 * comes from, and which of the receiver's it is for. That takes one byte, and leaves a process no
 * way to name a replica that is not its own. The routes of stand-ins come after all the others.
 */
public final class PacketProtocol {
  private static final long MAX_QUEUED_BYTES = 16L * Wire.MAX_PACKET_BYTES;
  private static final int QUEUE_ENTRY_BYTES = 128;

  /** Takes the packets for this process's replicas. It must not block. */
  @FunctionalInterface
  public interface Receiver {
    void receive(Address from, Address to, byte[] packet);
  }

  private final Links links;
  private final Seats seats;
  private final IntPredicate hasAStandIn;
  private final String self;
  private final Receiver receiver;
  private final AtomicLong queuedBytes = new AtomicLong();

  /** Starts listening. */
  public PacketProtocol(Links links, Seats seats, Receiver receiver) {
    this(links, seats, _ -> false, receiver);
  }

  /**
   * The same, where the packets of some nodes go to their stand-ins. That may change at any time.
   */
  public PacketProtocol(Links links, Seats seats, IntPredicate hasAStandIn, Receiver receiver) {
    this.hasAStandIn = hasAStandIn;
    this.links = links;
    this.seats = seats;
    this.self = links.credentials().process();
    this.receiver = receiver;
    links.listen(new Inbound(seats, self, receiver));
  }

  /** The wire of the monitor in one of this process's replicas. */
  public Wire wire(Address from) {
    return new Wire() {
      @Override
      public void send(Address to, byte[] packet) {
        List<String> processes = processesOf(to.participant());
        for (int replica = 0; replica < processes.size(); replica++) {
          if (to.replica() == replica || to.replica() == Address.EVERY_REPLICA) {
            post(from, new Address(to.participant(), replica), processes.get(replica), packet);
          }
        }
      }

      @Override
      public boolean prepare(Address to) {
        List<String> processes = processesOf(to.participant());
        // Where the leader is not known, the first replica is the likeliest.
        String process = processes.get(Math.clamp(to.replica(), 0, processes.size() - 1));
        return process.equals(self) || links.prepare(process);
      }

      @Override
      public int overheadBytes() {
        return WireCosts.usualBytes(links.hasDatagrams());
      }
    };
  }

  private List<String> processesOf(int participant) {
    return hasAStandIn.test(participant) ? seats.ofStandIn(participant) : seats.of(participant);
  }

  private long routeOf(Address from, Address to, String process) {
    List<Address> ours = seats.heldBy(self);
    List<Address> theirs = seats.heldBy(process);
    long first = 0;
    if (!ours.contains(from) || !theirs.contains(to)) {
      first = (long) ours.size() * theirs.size();
      ours = seats.heldOrStoodInForBy(self);
      theirs = seats.heldOrStoodInForBy(process);
    }
    return first + (long) ours.indexOf(from) * theirs.size() + theirs.indexOf(to);
  }

  private void post(Address from, Address to, String process, byte[] packet) {
    if (process.equals(self)) {
      receiver.receive(from, to, packet);
      return;
    }
    long route = routeOf(from, to, process);
    long cost = (long) packet.length + QUEUE_ENTRY_BYTES;
    if (queuedBytes.get() < MAX_QUEUED_BYTES) {
      queuedBytes.addAndGet(cost);
      links.run(
          () -> {
            queuedBytes.addAndGet(-cost);
            links.to(process).send(new Frame(route, packet));
          });
    }
  }

  record Inbound(Seats seats, String self, Receiver receiver) implements Protocol {
    @Override
    public int maxBodyBytes() {
      return Wire.MAX_PACKET_BYTES;
    }

    @Override
    public void receive(String peer, Connection via, Frame frame) {
      route(peer, frame);
    }

    void route(String peer, Frame frame) {
      List<Address> theirs = seats.heldBy(peer);
      List<Address> ours = seats.heldBy(self);
      long tag = frame.tag();
      if (tag >= (long) theirs.size() * ours.size()) {
        tag -= (long) theirs.size() * ours.size();
        theirs = seats.heldOrStoodInForBy(peer);
        ours = seats.heldOrStoodInForBy(self);
      }
      if (tag >= (long) theirs.size() * ours.size()) {
        throw new BadInput(peer + " sent a packet from a replica that it does not hold");
      }
      int route = (int) tag;
      receiver.receive(
          theirs.get(route / ours.size()), ours.get(route % ours.size()), frame.body());
    }
  }
}
