package obligo.engine.hub;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import obligo.model.Epochs;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import org.jspecify.annotations.Nullable;

/**
 * What several owners ask in one round, gathered into one batch for each node. So a node hears from
 * a hub once in a round, however many owners have something to ask it.
 *
 * <pre>
 * order | row 32 | node 32 | from 64 | to 64 | the reader's next order 64 |
 * </pre>
 */
final class Forwarding {
  // The kinds. A fetch is about an epoch in which its node has fed the key.
  static final int WINDOWS = 0;
  static final int FETCHES = 1;

  private static final int WIDTH = 4;
  private static final int NONE = -1;
  private static final int PARTS_AN_ORDER = 2;

  /** One owner's batch, with the nodes and the epochs that its forwarded rows need. */
  final class Reader implements Legs.Leg {
    private final int number;
    private final BitSet nodes = new BitSet(ordersByNode.length);
    private long first = Epochs.FOREVER;
    private long last = -1;
    private final int firstOrder = end;
    private int lastOrder = end;

    private Reader(int number) {
      this.number = number;
    }

    Forwarding forwarding() {
      return Forwarding.this;
    }

    @Override
    public boolean asks(int node) {
      return nodes.get(node);
    }

    @Override
    public void release() {
      batches[number] = null;
      if (--open == 0) {
        inquiries.forEach(Peers.Inquiry::cancel);
      }
    }
  }

  private final Agenda agenda;
  private final Agenda.Era era;
  private final int kind;
  private final List<RoutedBatch> unsent = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();
  private final List<Peers.Inquiry> inquiries = new ArrayList<>();
  private @Nullable RoutedBatch[] batches = {};
  private long[] orders = {};
  private int[] ordersByNode = {};
  private int[] bitsByNode = {};
  private int end;
  private int open;

  Forwarding(Agenda agenda, Agenda.Era era, int kind) {
    this.kind = kind;
    this.agenda = agenda;
    this.era = era;
  }

  /**
   * It is an error to ask a node twice about one row and epoch.
   *
   * @param bits see {@link obligo.protocol.Obligations#setEnoughBits}
   */
  void add(RoutedBatch batch, int row, int node, long from, long to, int bits) {
    Reader reader = batch.readers[kind];
    if (reader == null) {
      reader = new Reader(open++);
      batch.readers[kind] = reader;
      unsent.add(batch);
      readers.add(reader);
    }
    agenda.charge(PARTS_AN_ORDER);
    orders = LongArrays.grow(orders, end + WIDTH);
    orders[end] = (long) row << Integer.SIZE | node;
    orders[end + 1] = from;
    orders[end + 2] = to;
    orders[reader.lastOrder + 3] = end;
    orders[end + 3] = NONE;
    reader.lastOrder = end;
    end += WIDTH;
    ordersByNode = IntArrays.grow(ordersByNode, node + 1);
    ordersByNode[node]++;
    bitsByNode = IntArrays.grow(bitsByNode, node + 1);
    bitsByNode[node] = Math.max(bitsByNode[node], bits);
  }

  /** Asks the nodes. Nothing may be added afterwards. */
  void send(Peers peers) {
    batches = unsent.toArray(RoutedBatch[]::new);
    int[] members =
        IntStream.range(0, ordersByNode.length).filter(node -> ordersByNode[node] > 0).toArray();
    MergedBatch[] byNode = new MergedBatch[ordersByNode.length];
    for (int node : members) {
      var empty = era.newBatch(node);
      empty.setEnoughBits(bitsByNode[node]);
      byNode[node] = new MergedBatch(agenda, empty, batches, ordersByNode[node]);
    }
    unsent.forEach(batch -> merge(batch, byNode));
    orders = new long[0];
    long[] firstEpochs =
        IntStream.of(members).mapToLong(node -> byNode[node].finish().firstEpoch()).toArray();
    var group = new Group(agenda, members, firstEpochs);
    group.setOwnReaders(this::wake);
    for (int member = 0; member < members.length; member++) {
      int node = members[member];
      byNode[node].enrol(group, member, agenda.expectReply(node, firstEpochs[member]));
      inquiries.add(peers.forward(node, byNode[node].finish(), byNode[node]));
    }
    for (RoutedBatch batch : unsent) {
      Reader reader = requireNonNull(batch.readers[kind]);
      batch.legs().add(group, reader.first, reader.last, reader);
      batch.readers[kind] = null;
    }
    // A member that never answers must be urged by its readers.
    wake(null);
    unsent.clear();
  }

  private void wake(@Nullable BitSet nodes) {
    for (int i = 0; (nodes == null || !nodes.isEmpty()) && i < batches.length; i++) {
      RoutedBatch batch = batches[i];
      agenda.chargeLooks(1);
      if (batch != null && (nodes == null || nodes.intersects(readers.get(i).nodes))) {
        agenda.listIfDue(batch);
      }
    }
  }

  /** One batch's rows are read together, since most have left the cache by now. */
  private void merge(RoutedBatch batch, MergedBatch[] byNode) {
    Reader reader = requireNonNull(batch.readers[kind]);
    Obligations rows = batch.rows();
    for (int at = reader.firstOrder; at != NONE; at = (int) orders[at + 3]) {
      int node = (int) orders[at];
      int row = (int) (orders[at] >>> Integer.SIZE);
      reader.nodes.set(node);
      reader.first = Math.min(reader.first, orders[at + 1]);
      reader.last = Math.max(reader.last, orders[at + 2]);
      byNode[node].add(reader.number, rows, row, orders[at + 1], orders[at + 2]);
    }
  }
}
