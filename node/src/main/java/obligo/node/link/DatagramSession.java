package obligo.node.link;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import obligo.model.BadInput;
import obligo.node.link.Datagram.Kind;
import obligo.node.link.Frames.Frame;

/**
 * Sends a connection's frames as datagrams while that works. Whichever way they go, frames arrive
 * once and in order. No I/O, threads or clocks.
 *
 * <p>Datagrams are numbered, and every number reaches the peer: one that is missed or overdue is
 * sent again over the connection. Two rules keep the order. Before a frame takes the connection, so
 * do all datagrams that have no receipt. And after one has, so do the next frame's datagrams.
 */
final class DatagramSession {
  static final long NEVER = Long.MAX_VALUE;

  /** The most datagrams that may lack a receipt. */
  static final int WINDOW = 64;

  /**
   * How long a receipt waits for a ride, from the last datagram and from the first. Monitors write
   * to each other about every 200 ms.
   */
  private static final int RIDE_MS = 230;

  private static final int LONGEST_RIDE_MS = 500;

  /** How late a receipt may be, beyond its wait and a round trip. */
  private static final int GRACE_MS = 50;

  /** A connection that idles for long may be forgotten by a firewall. */
  private static final int MAX_IDLE_MS = 60_000;

  private static final int RECEIPT_BYTES = Long.BYTES + 1;
  private static final byte[] NOTHING = {};

  /** What is known of the way to the peer. */
  record Path(int maxDatagramBytes, int roundTripMs) {}

  /** What a datagram session needs of its connection. */
  interface Carrier {
    Path path();

    void sendDatagram(byte[] sealed, Kind kind);

    /** Sends over the connection, however much is waiting there. */
    void control(ControlFrame control, byte[] body);

    void deliver(Frame frame);

    /** A datagram was missed or is overdue. */
    void lost();
  }

  private enum Mode {
    UNBEGUN,
    RESTING,
    PROBING,
    OPEN
  }

  private record Sent(long number, Kind kind, long atMs, byte[] sealed) {}

  private final Dtls dtls;
  private final Carrier carrier;
  private final DatagramReceiver receiver;
  private final DatagramBudget budget = new DatagramBudget();

  /** Sent as datagrams alone, and not known to have arrived. */
  private final Deque<Sent> inDoubt = new ArrayDeque<>();

  private Mode mode = Mode.UNBEGUN;
  private Path path;
  private long sent;
  private long received;
  private long toldRead;
  private long toldHole = -1;
  private long connectionDueMs;
  private boolean receiptByConnection;
  private int probeBytes;

  DatagramSession(Dtls dtls, Carrier carrier) {
    this.dtls = dtls;
    this.carrier = carrier;
    this.receiver = new DatagramReceiver(dtls, carrier::deliver);
    this.path = carrier.path();
  }

  /** For the end that gets its keys last. The other keeps quiet until it hears of this. */
  void begin() {
    mode = Mode.RESTING;
    signalReceipt();
  }

  /** Only the last needs a timely receipt, since a later datagram shows the hole of an earlier. */
  static long receiptDueMs(long firstMs, long lastMs) {
    return Math.min(firstMs + LONGEST_RIDE_MS, lastMs + RIDE_MS);
  }

  /** Takes the frame, or says that the caller must now send it over the connection. */
  boolean take(Frame frame, long nowMs) {
    int length = frame.body().length;
    boolean allowed = budget.admit(length, nowMs);
    if (mode == Mode.OPEN && allowed && hasRoom(length / partBytes() + 1)) {
      send(frame, nowMs);
      return true;
    }
    if (mode == Mode.OPEN) {
      fallBack(false, nowMs);
    }
    if (receiver.receiptDueMs() != NEVER) {
      signalReceipt();
    }
    probeIfRested(nowMs);
    return false;
  }

  void receiveDatagram(byte[] sealed, long nowMs) {
    receiver.receive(sealed, nowMs);
    confirm(receiver.peerRead(), nowMs);
    if (receiver.hasHole() && toldHole != receiver.read()) {
      toldHole = receiver.read();
      signalReceipt();
    }
  }

  void receiveControl(ControlFrame control, byte[] body, long nowMs) {
    if (mode == Mode.UNBEGUN) {
      mode = Mode.RESTING;
    }
    if (control == ControlFrame.DATAGRAM) {
      // It may come again because our own datagrams do not get through.
      receiver.owe(nowMs);
      receiptByConnection = true;
      receiveDatagram(body, nowMs);
    } else if (body.length == RECEIPT_BYTES) {
      long read = ByteBuffer.wrap(body).getLong();
      confirm(read, nowMs);
      if (body[Long.BYTES] != 0 && !inDoubt.isEmpty() && inDoubt.getFirst().number() == read) {
        fallBack(true, nowMs);
      }
    } else {
      throw new BadInput("a receipt has " + body.length + " bytes");
    }
  }

  /** Does what is due, and returns when something is next. Follows every other call. */
  long tend(long nowMs) {
    if (nowMs >= overdueMs()) {
      fallBack(true, nowMs);
    }
    if (nowMs >= receiver.receiptDueMs()) {
      if (mode == Mode.OPEN && hasRoom(1) && !receiptByConnection) {
        transmit(seal(Kind.RECEIPT, 0, NOTHING, nowMs));
      } else {
        signalReceipt();
        probeIfRested(nowMs);
      }
    }
    return Math.min(overdueMs(), receiver.receiptDueMs());
  }

  private void send(Frame frame, long nowMs) {
    boolean byConnection = nowMs >= connectionDueMs;
    byte[] body = frame.body();
    int from = 0;
    do {
      int to = Math.min(body.length, from + partBytes());
      Kind kind = to == body.length ? Kind.LAST : Kind.PART;
      Sent part = seal(kind, frame.tag(), Arrays.copyOfRange(body, from, to), nowMs);
      if (!byConnection) {
        transmit(part);
      }
      from = to;
    } while (from < body.length);
    if (byConnection) {
      settleDoubts();
      connectionDueMs = nowMs + MAX_IDLE_MS;
    }
    budget.sentFrame();
  }

  /** No frame depends on a probe. It is as long as what was last lost, in case length was why. */
  private void probeIfRested(long nowMs) {
    if (mode != Mode.RESTING || !budget.isRested(nowMs) || !hasRoom(1)) {
      return;
    }
    mode = Mode.PROBING;
    path = carrier.path();
    transmit(seal(Kind.PROBE, 0, new byte[Math.min(probeBytes, partBytes())], nowMs));
  }

  private Sent seal(Kind kind, long tag, byte[] body, long nowMs) {
    long read = receiver.acknowledge();
    ByteBuffer plain = new Datagram(kind, read - toldRead, tag, body).encode();
    toldRead = read;
    receiptByConnection = false;
    inDoubt.add(new Sent(sent, kind, nowMs, dtls.seal(sent, plain)));
    sent++;
    return inDoubt.getLast();
  }

  private void transmit(Sent datagram) {
    carrier.sendDatagram(datagram.sealed(), datagram.kind());
  }

  private void signalReceipt() {
    receiptByConnection = false;
    ByteBuffer receipt = ByteBuffer.allocate(RECEIPT_BYTES).putLong(receiver.acknowledge());
    carrier.control(ControlFrame.RECEIPT, receipt.put((byte) (receiver.hasHole() ? 1 : 0)).array());
  }

  private void confirm(long read, long nowMs) {
    if (read > sent) {
      throw new BadInput("a receipt is for a datagram that was never sent");
    }
    received = Math.max(received, read);
    while (!inDoubt.isEmpty() && inDoubt.getFirst().number() < received) {
      inDoubt.removeFirst();
    }
    if (mode == Mode.PROBING && inDoubt.isEmpty()) {
      mode = Mode.OPEN;
      probeBytes = 0;
      connectionDueMs = nowMs;
    }
  }

  private void fallBack(boolean lost, long nowMs) {
    if (lost) {
      carrier.lost();
      probeBytes = inDoubt.stream().mapToInt(it -> it.sealed().length).max().orElse(0);
    }
    mode = Mode.RESTING;
    budget.fellBack(lost, inDoubt.stream().mapToLong(it -> it.sealed().length).sum(), nowMs);
    settleDoubts();
  }

  private void settleDoubts() {
    inDoubt.forEach(datagram -> carrier.control(ControlFrame.DATAGRAM, datagram.sealed()));
    inDoubt.clear();
  }

  private long overdueMs() {
    long firstMs = NEVER;
    long lastMs = NEVER;
    for (Sent datagram : inDoubt) {
      if (datagram.kind() != Kind.RECEIPT) {
        firstMs = Math.min(firstMs, datagram.atMs());
        lastMs = datagram.atMs();
      }
    }
    return lastMs == NEVER ? NEVER : receiptDueMs(firstMs, lastMs) + path.roundTripMs() + GRACE_MS;
  }

  private boolean hasRoom(int datagrams) {
    return sent + datagrams - received <= WINDOW;
  }

  private int partBytes() {
    return Math.min(path.maxDatagramBytes() - Dtls.OVERHEAD_BYTES, Dtls.MAX_PLAIN_BYTES)
        - Datagram.MAX_HEADER_BYTES;
  }
}
