package obligo.testbed.load;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualTime;
import obligo.model.Layout;
import obligo.monitor.Address;
import obligo.node.link.Costs;

/** A healthy network that counts what crosses it. */
final class Meter implements Conditions {
  /** The first five are monitoring traffic; the last two are what replicas would have to copy. */
  enum Flow {
    NODE_TO_NODE,
    NODE_TO_HUB,
    HUB_TO_NODE,
    HUB_TO_HUB,
    BARE_RECEIPTS,
    PROPOSALS,
    CHECKPOINTS;

    static final List<Flow> MONITORING =
        List.of(NODE_TO_NODE, NODE_TO_HUB, HUB_TO_NODE, HUB_TO_HUB, BARE_RECEIPTS);
  }

  /** Some packets. */
  static final class Tally {
    long packets;
    long payloadBytes;
    private long overheadBytes;

    void add(int payload, int overhead) {
      packets++;
      payloadBytes += payload;
      overheadBytes += overhead;
    }

    long bytes() {
      return payloadBytes + overheadBytes;
    }
  }

  /** What one participant sends and receives, and with whom. */
  record Port(Tally traffic, BitSet peers) {
    void add(int peer, int payload, int overhead) {
      traffic.add(payload, overhead);
      peers.set(peer);
    }
  }

  private final Layout layout;
  private final Sites sites;
  private final Map<Flow, Tally> flows = new EnumMap<>(Flow.class);
  private final List<Port> ports;
  private final VirtualTime time;
  private final boolean datagrams;
  private final Lanes lanes =
      new Lanes((from, to) -> count(Flow.BARE_RECEIPTS, from, to, 0, Costs.BY_DATAGRAM_BYTES));
  private boolean counting;

  Meter(Layout layout, Sites sites, VirtualTime time, boolean datagrams) {
    this.time = time;
    this.datagrams = datagrams;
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
    int sender = from.participant();
    int receiver = to.participant();
    long delayMs = sites.delayMs(sender, receiver);
    boolean byDatagram =
        datagrams
            && lanes.send(sender, receiver, packet.length, time.nowMs(), time.nowMs() + delayMs);
    int overhead = byDatagram ? Costs.BY_DATAGRAM_BYTES : Costs.BY_CONNECTION_BYTES;
    count(flow(sender, receiver), sender, receiver, packet.length, overhead);
    arriveAfterMs.accept(delayMs);
  }

  @Override
  public int overheadBytes() {
    return Costs.usualBytes(datagrams);
  }

  private void count(Flow flow, int from, int to, int payload, int overhead) {
    if (counting) {
      of(flow).add(payload, overhead);
      portOf(from).add(to, payload, overhead);
      portOf(to).add(from, payload, overhead);
    }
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
      of(Flow.PROPOSALS).add(command.length, Costs.BY_CONNECTION_BYTES);
    }
    return Sites.COMMIT_MS;
  }

  @Override
  public long checkpointMs(int node, byte[] checkpoint) {
    if (counting) {
      of(Flow.CHECKPOINTS).add(checkpoint.length, Costs.BY_CONNECTION_BYTES);
    }
    return Sites.SAVE_MS;
  }
}
