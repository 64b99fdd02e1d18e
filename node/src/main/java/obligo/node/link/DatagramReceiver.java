package obligo.node.link;

import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import obligo.model.BadInput;
import obligo.node.link.Datagram.Kind;
import obligo.node.link.Frames.Frame;
import org.jspecify.annotations.Nullable;

/**
 * The receiving half of a datagram session. It reads each datagram once and in order, and makes
 * frames.
 */
final class DatagramReceiver {
  private final Dtls dtls;
  private final Consumer<Frame> receiver;
  private final @Nullable Datagram[] early = new Datagram[DatagramSession.WINDOW];
  private ByteArrayOutputStream parts = new ByteArrayOutputStream(0);
  private long read;
  private long seen;
  private long peerRead;
  private int owed;
  private long firstOwedMs;
  private long lastOwedMs;

  DatagramReceiver(Dtls dtls, Consumer<Frame> receiver) {
    this.dtls = dtls;
    this.receiver = receiver;
  }

  /** Ignores what is forged, old or repeated. */
  void receive(byte[] sealed, long nowMs) {
    if (sealed.length == 0) {
      return;
    }
    long number = Dtls.numberOf(sealed, read);
    byte[] plain =
        number - read < DatagramSession.WINDOW && early[slot(number)] == null
            ? dtls.open(number, sealed)
            : null;
    if (plain == null) {
      return;
    }
    early[slot(number)] = Datagram.decode(plain);
    seen = Math.max(seen, number + 1);
    for (Datagram next = early[slot(read)]; next != null; next = early[slot(read)]) {
      early[slot(read++)] = null;
      take(next, nowMs);
    }
  }

  private void take(Datagram datagram, long nowMs) {
    peerRead += datagram.newlyRead();
    if (datagram.kind() != Kind.RECEIPT) {
      owe(nowMs);
    }
    if (datagram.kind() == Kind.LAST && parts.size() == 0) {
      receiver.accept(new Frame(datagram.tag(), datagram.body()));
    } else if (datagram.kind() == Kind.PART || datagram.kind() == Kind.LAST) {
      assemble(datagram);
    }
  }

  private void assemble(Datagram part) {
    if (parts.size() + part.body().length > DatagramBudget.MAX_FRAME_BYTES) {
      throw new BadInput("a frame is too long for datagrams");
    }
    parts.writeBytes(part.body());
    if (part.kind() == Kind.LAST) {
      Frame whole = new Frame(part.tag(), parts.toByteArray());
      parts = new ByteArrayOutputStream(0);
      receiver.accept(whole);
    }
  }

  /** The peer waits to hear what has been read. */
  void owe(long nowMs) {
    if (owed++ == 0) {
      firstOwedMs = nowMs;
    }
    lastOwedMs = nowMs;
  }

  /** When the peer must be told, if nothing has gone back by then. */
  long receiptDueMs() {
    if (owed == 0) {
      return DatagramSession.NEVER;
    }
    return owed >= DatagramSession.WINDOW / 2
        ? lastOwedMs
        : DatagramSession.receiptDueMs(firstOwedMs, lastOwedMs);
  }

  /** How many have been read, which the caller is about to tell the peer. */
  long acknowledge() {
    owed = 0;
    return read;
  }

  long read() {
    return read;
  }

  /** Whether a datagram waits for an earlier one. */
  boolean hasHole() {
    return seen > read;
  }

  /** How many of our own datagrams the peer's say that it has read. */
  long peerRead() {
    return peerRead;
  }

  private static int slot(long number) {
    return (int) (number % DatagramSession.WINDOW);
  }
}
