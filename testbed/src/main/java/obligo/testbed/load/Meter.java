package obligo.testbed.load;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import obligo.backtest.Conditions;
import obligo.model.Layout;
import obligo.monitor.Address;

/** A healthy network that counts what crosses it. */
final class Meter implements Conditions {
  /** IP, TCP and TLS around a packet, and its acknowledgement. */
  static final int OVERHEAD_BYTES = 136;

  /** The first four are monitoring traffic; the last two are what replicas would have to copy. */
  enum Flow {
    NODE_TO_NODE,
    NODE_TO_HUB,
    HUB_TO_NODE,
    HUB_TO_HUB,
    PROPOSALS,
    CHECKPOINTS;

    static final List<Flow> MONITORING =
        List.of(NODE_TO_NODE, NODE_TO_HUB, HUB_TO_NODE, HUB_TO_HUB);
  }

  /** Some packets. */
  static final class Tally {
    long packets;
    long payloadBytes;

    void add(byte[] packet) {
      packets++;
      payloadBytes += packet.length;
    }

    long bytes() {
      return payloadBytes + packets * OVERHEAD_BYTES;
    }
  }

  /** What one participant sends and receives, and with whom. */
  record Port(Tally traffic, BitSet peers) {
    void add(int peer, byte[] packet) {
      traffic.add(packet);
      peers.set(peer);
    }
  }

  private final Layout layout;
  private final Sites sites;
  private final Map<Flow, Tally> flows = new EnumMap<>(Flow.class);
  private final List<Port> ports;
  private boolean counting;

  Meter(Layout layout, Sites sites) {
    this.layout = layout;
    this.sites = sites;
    this.ports =
        Stream.generate(() -> new Port(new Tally(), new BitSet()))
            .limit(layout.participants())
            .toList();
  }

  void count(boolean on) {
    counting = on;
  }

  Tally of(Flow flow) {
    return flows.computeIfAbsent(flow, _ -> new Tally());
  }

  Port portOf(int participant) {
    return ports.get(participant);
  }

  @Override
  public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
    if (counting) {
      of(flow(from.participant(), to.participant())).add(packet);
      portOf(from.participant()).add(to.participant(), packet);
      portOf(to.participant()).add(from.participant(), packet);
    }
    arriveAfterMs.accept(sites.delayMs(from.participant(), to.participant()));
  }

  private Flow flow(int from, int to) {
    if (layout.isHub(from)) {
      return layout.isHub(to) ? Flow.HUB_TO_HUB : Flow.HUB_TO_NODE;
    }
    return layout.isHub(to) ? Flow.NODE_TO_HUB : Flow.NODE_TO_NODE;
  }

  @Override
  public long commitMs(int hub, byte[] command) {
    if (counting) {
      of(Flow.PROPOSALS).add(command);
    }
    return Sites.COMMIT_MS;
  }

  @Override
  public long checkpointMs(int node, byte[] checkpoint) {
    if (counting) {
      of(Flow.CHECKPOINTS).add(checkpoint);
    }
    return Sites.SAVE_MS;
  }
}
