package obligo.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import obligo.node.link.Frames.Frame;

/**
 * Two datagram sessions with real keys, in virtual time: a connection that is sure, and datagrams
 * that are not.
 */
final class VirtualSessions {
  static final int ONE_WAY_MS = 20;
  static final int PATH_BYTES = 1448;
  static final Function<byte[], List<Integer>> PUNCTUAL = _ -> List.of(0);

  private record Event(long atMs, long order, Runnable action) {}

  final End a;
  final End b;
  long nowMs;
  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atMs).thenComparingLong(Event::order));
  private long scheduled;

  VirtualSessions(Credentials ofA, Credentials ofB) throws SSLException {
    Dtls client = ofA.dtls(true);
    Dtls server = ofB.dtls(false);
    for (byte[] flight = client.shake(new byte[0]); flight.length > 0; ) {
      flight = client.shake(server.shake(flight));
    }
    assertThat(client.isReady() && server.isReady()).isTrue();
    a = new End(client, true);
    b = new End(server, false);
  }

  void pass(long durationMs) {
    if (nowMs == 0 && durationMs > 0) {
      a.session.begin();
    }
    long untilMs = nowMs + durationMs;
    while (!events.isEmpty() && events.element().atMs() <= untilMs) {
      Event event = events.remove();
      nowMs = event.atMs();
      event.action().run();
    }
    nowMs = untilMs;
  }

  void assertAllArrivesOnceAndInOrder() {
    pass(100_000);
    assertThat(events).as("what still happens").isEmpty();
    assertThat(b.arrived).isEqualTo(a.sent);
    assertThat(a.arrived).isEqualTo(b.sent);
  }

  private void at(long atMs, Runnable action) {
    events.add(new Event(atMs, scheduled++, action));
  }

  /** One end, with a record of what it sends. */
  final class End implements DatagramSession.Carrier {
    final DatagramSession session;
    final List<String> sent = new ArrayList<>();
    final List<String> arrived = new ArrayList<>();
    final List<byte[]> datagrams = new ArrayList<>();

    /** For each copy of a datagram that arrives, how late it is. */
    Function<byte[], List<Integer>> fate = PUNCTUAL;

    int streamDelayMs;
    int streamed;
    int losses;
    long longestDelayMs;
    private final boolean isA;
    private final Queue<Long> sentAtMs = new ArrayDeque<>();
    private long streamClearMs;
    private long timerMs = -1;

    End(Dtls dtls, boolean isA) {
      this.isA = isA;
      this.session = new DatagramSession(dtls, this);
    }

    void send(int bytes) {
      Frame frame = new Frame(sent.size() % 100, new byte[bytes]);
      new Random(sent.size()).nextBytes(frame.body());
      sent.add(describe(frame));
      sentAtMs.add(nowMs);
      if (!session.take(frame, nowMs)) {
        stream(() -> peer().deliver(frame));
      }
      tend();
    }

    void forget() {
      datagrams.clear();
      streamed = 0;
      longestDelayMs = 0;
    }

    @Override
    public DatagramSession.Path path() {
      return new DatagramSession.Path(PATH_BYTES, 2 * ONE_WAY_MS);
    }

    @Override
    public void sendDatagram(byte[] sealed, Datagram.Kind kind) {
      datagrams.add(sealed);
      for (int lateMs : fate.apply(sealed)) {
        arriveAt(nowMs + ONE_WAY_MS + lateMs, () -> peer().session.receiveDatagram(sealed, nowMs));
      }
    }

    @Override
    public void control(ControlFrame control, byte[] body) {
      stream(() -> peer().session.receiveControl(control, body, nowMs));
    }

    @Override
    public void deliver(Frame frame) {
      arrived.add(describe(frame));
      peer().longestDelayMs = Math.max(peer().longestDelayMs, nowMs - peer().sentAtMs.remove());
    }

    @Override
    public void lost() {
      losses++;
    }

    private void stream(Runnable arrival) {
      streamed++;
      streamClearMs = Math.max(streamClearMs, nowMs + ONE_WAY_MS + streamDelayMs);
      arriveAt(streamClearMs, arrival);
    }

    private void arriveAt(long atMs, Runnable arrival) {
      at(atMs, arrival);
      at(atMs, peer()::tend);
    }

    private void tend() {
      long dueMs = session.tend(nowMs);
      if (dueMs != DatagramSession.NEVER && dueMs != timerMs) {
        timerMs = dueMs;
        at(dueMs, this::tend);
      }
    }

    private End peer() {
      return isA ? b : a;
    }

    private static String describe(Frame frame) {
      return frame.tag() + ": " + frame.body().length + " #" + Arrays.hashCode(frame.body());
    }
  }
}
