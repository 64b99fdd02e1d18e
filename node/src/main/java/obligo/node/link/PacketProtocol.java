package obligo.node.link;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import obligo.model.Layout;
import obligo.node.deployment.Seats;
import obligo.node.link.Frames.Frame;
import obligo.transport.Address;
import obligo.transport.Wire;

/** Carries packets between monitors. A frame's tag is one of the {@link PacketRoutes}. */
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
  private final Layout layout;
  private final PacketRoutes routes;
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
    layout = seats.deployment().layout();
    this.self = links.credentials().process();
    this.receiver = receiver;
    routes = new PacketRoutes(seats);
    links.listen(new Inbound(routes, self, receiver));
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
    int host = layout.hostOf(participant);
    return hasAStandIn.test(host) ? seats.ofStandIn(host) : seats.of(host);
  }

  private void post(Address from, Address to, String process, byte[] packet) {
    if (process.equals(self)) {
      receiver.receive(from, to, packet);
      return;
    }
    long route = routes.number(self, from, process, to);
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

  record Inbound(PacketRoutes routes, String self, Receiver receiver) implements Protocol {
    @Override
    public int maxBodyBytes() {
      return Wire.MAX_PACKET_BYTES;
    }

    @Override
    public void receive(String peer, Connection via, Frame frame) {
      route(peer, frame);
    }

    void route(String peer, Frame frame) {
      routes
          .read(peer, self, frame.tag())
          .ifPresent(route -> receiver.receive(route.from(), route.to(), frame.body()));
    }
  }
}
