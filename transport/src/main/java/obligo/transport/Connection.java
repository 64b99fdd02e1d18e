package obligo.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** All that a monitor knows of one other participant's monitor: who it is, and their stream. */
final class Connection {
  private static final long NEVER = Long.MAX_VALUE;

  /** An acknowledgement waits this long for a packet to ride on. */
  private static final int ACKNOWLEDGE_MS = 650;

  /**
   * A peer that leaves a message unread for so long is behind, and is sent fewer and larger ones.
   * Much of what it spends on a message does not depend on its size, so that helps it to catch up.
   */
  private static final int BEHIND_AFTER_MS = 900;

  private static final int BEHIND_PAUSE_MS = 500;

  private static final int FIRST_PROBE_MS = 1_000;
  private static final int LONGEST_PROBE_MS = 2_500;

  /**
   * A node hears from its hub when another node's lead moves. For so long it therefore probes only
   * the replica that it knows, or each late or absent peer would cost it two more links.
   */
  private static final int TRUSTS_ITS_HUB_MS = 30_000;

  private static final int GREETING_MS = 200;
  private static final int REQUEST_PAUSE_MS = 150;

  /** A stream that cannot be read begins again after a pause, which doubles while that recurs. */
  private static final int FIRST_SPOILED_MS = 2_000;

  private static final int LONGEST_SPOILED_MS = 64_000;

  private final Transport transport;
  private final int peer;

  /** Its place among its transport's connections. */
  private final int place;

  private final List<byte[]> logMessages = new ArrayList<>();
  private final EarlyProbes earlyProbes = new EarlyProbes();
  private ReliableStream stream = new ReliableStream();
  private long fencingToken;
  private int generation;
  private int replica = Address.EVERY_REPLICA;
  private Packet.Request request = Packet.Request.NOTHING;
  private long sendAtMs = NEVER;
  private long probeAtMs = NEVER;
  private long probeAfterMs = GREETING_MS;
  private long requestedMs = Long.MIN_VALUE / 2;
  private long silentSinceMs = NEVER;
  private long writtenMs;
  private long renewAtMs = NEVER;
  private long spoiledMs = Long.MIN_VALUE / 2;
  private long spoiledForMs;

  private boolean hasHeardOfAnEarlierToken;

  /** Whether a message that was due is waiting because the peer is behind. */
  private boolean paused;

  /** Whether a packet must leave even if it has no segment. */
  private boolean owesPacket;

  /** Whether a message was due while there was no room for it. */
  private boolean blocked;

  Connection(Transport transport, int peer, int place) {
    this.place = place;
    this.transport = transport;
    this.peer = peer;
  }

  int peer() {
    return peer;
  }

  /** The peer's replica, or {@link Address#EVERY_REPLICA} while it is not known. */
  int replica() {
    return replica;
  }

  /** The peer's, or 0. */
  long fencingToken() {
    return fencingToken;
  }

  long dueMs() {
    return Math.min(Math.min(renewAtMs, earlyProbes.dueMs()), Math.min(sendAtMs, probeAtMs));
  }

  /** For how long it has owed a reply and sent nothing at all. */
  long silenceMs(long nowMs) {
    return silentSinceMs == NEVER ? 0 : nowMs - silentSinceMs;
  }

  boolean isBlocked() {
    return blocked;
  }

  long unreadMs(long nowMs) {
    return nowMs - Math.min(nowMs, stream.oldestWrittenMs());
  }

  void sendBy(long timeMs) {
    sendAtMs = Math.min(sendAtMs, timeMs);
    transport.wakeBy(place, timeMs);
  }

  void enclose(byte[] logMessage, long byMs) {
    logMessages.add(logMessage);
    sendBy(byMs);
  }

  /** Learns which monitor serves the peer. A later one than was known starts a new stream. */
  void meet(long newFencingToken, int newReplica, long nowMs) {
    if (newFencingToken > fencingToken) {
      boolean replaces = fencingToken != 0;
      fencingToken = newFencingToken;
      replica = newReplica;
      hasHeardOfAnEarlierToken = false;
      silentSinceMs = NEVER;
      restart(0, replaces, nowMs);
    } else if (newFencingToken < fencingToken && transport.fencingToken() != 0) {
      // That is old news, unless a restore has undone the known lease. Then probes go unanswered
      // until they have told the new monitor which token it must get above.
      hasHeardOfAnEarlierToken = true;
      probeAtMs = Math.min(probeAtMs, nowMs + GREETING_MS);
      transport.wakeBy(place, probeAtMs);
    }
  }

  /** Gives up on the stream. The peer does the same when it hears of the next generation. */
  void abandon(long nowMs) {
    restart(fencingToken == 0 ? 0 : generation + 1, true, nowMs);
    probeAtMs = nowMs;
    transport.wakeBy(place, nowMs);
  }

  /** A message could not be read. Later ones are coded against it, so the stream is of no use. */
  void spoil(long nowMs) {
    boolean recurs = nowMs - spoiledMs < 2L * LONGEST_SPOILED_MS;
    spoiledForMs = recurs ? Math.min(2 * spoiledForMs, LONGEST_SPOILED_MS) : FIRST_SPOILED_MS;
    spoiledMs = nowMs;
    renewAtMs = nowMs + spoiledForMs;
    transport.wakeBy(place, renewAtMs);
  }

  /** Begins a spoiled stream again, if its pause is over. */
  void renewIfDue(long nowMs) {
    if (renewAtMs <= nowMs) {
      abandon(nowMs);
    }
  }

  void receive(
      int fromReplica, Packet.Header header, Packet.@Nullable Segment segment, long nowMs) {
    meet(header.from(), fromReplica, nowMs);
    if (header.to() > transport.fencingToken()) {
      transport.noteAddressedAs(header.to());
      return;
    }
    if (header.from() < fencingToken) {
      return; // Its sender has been replaced.
    }
    silentSinceMs = NEVER;
    if (header.to() < transport.fencingToken() || header.generation() < generation) {
      ask(Packet.Request.NOTHING, nowMs); // Any packet tells it of the stream that is current.
      return;
    }
    if (header.generation() > generation) {
      restart(header.generation(), true, nowMs);
    }
    if (stream.isContradictedBy(header)) {
      abandon(nowMs); // One of the two was put back with its memory.
      return;
    }
    boolean advanced = stream.acknowledge(header.acknowledged());
    if (advanced || !stream.awaitsAcknowledgement()) {
      probeAfterMs = FIRST_PROBE_MS;
      probeAtMs = stream.awaitsAcknowledgement() ? nowMs + probeAfterMs : NEVER;
      earlyProbes.reset();
      earlyProbes.schedule(stream, nowMs);
      transport.wakeBy(place, earlyProbes.dueMs());
    }
    if (segment != null) {
      stream.receive(segment);
    }
    if (header.request() == Packet.Request.RESEND) {
      earlyProbes.noteResendRequest();
      stream.rewind();
    }
    if (header.request() == Packet.Request.REPLY || stream.hasHole()) {
      ask(stream.hasNext() ? Packet.Request.NOTHING : Packet.Request.RESEND, nowMs);
    }
    if (stream.hasSegmentToSend()
        || (blocked && stream.hasRoom())
        || (paused && !isPeerBehind(nowMs))) {
      sendBy(nowMs);
    }
  }

  /** Returns whether a message is left, beyond the most or because its receiver was not ready. */
  boolean deliver(Predicate<byte[]> receiver, int mostMessages, long nowMs) {
    stream.deliver(receiver, transport.gossip(), mostMessages);
    if (stream.nextIsOfAnotherHistory()) {
      abandon(nowMs);
    }
    if (stream.owesAcknowledgement()) {
      sendBy(stream.owesMuch() ? nowMs : nowMs + ACKNOWLEDGE_MS);
    }
    return stream.hasNext();
  }

  /** Sends what is due by the horizon. Everything else that is waiting goes with it. */
  void flush(long nowMs, long horizonMs) {
    if (sendAtMs <= horizonMs) {
      sendAtMs = NEVER;
      send(nowMs);
    }
    if (earlyProbes.takeIsDue(stream, nowMs) && probeAtMs > nowMs) {
      transport.send(
          new Address(peer, replica),
          new Packet(List.of(), header(Packet.Request.REPLY), null),
          nowMs);
    }
    if (probeAtMs <= nowMs) {
      earlyProbes.noteProbe(stream);
      probeAtMs = nowMs + probeAfterMs;
      probeAfterMs = Math.min(2 * probeAfterMs, LONGEST_PROBE_MS);
      silentSinceMs = Math.min(silentSinceMs, nowMs);
      transport.call(
          new Address(peer, mayHaveMovedUnheard(nowMs) ? Address.EVERY_REPLICA : replica),
          new Packet(List.of(), header(Packet.Request.REPLY), null),
          nowMs);
    }
  }

  /** If so all its replicas are probed, and a new monitor among them will introduce itself. */
  private boolean mayHaveMovedUnheard(long nowMs) {
    return !transport.hearsOfMovesOf(peer)
        || hasHeardOfAnEarlierToken
        || silenceMs(nowMs) >= TRUSTS_ITS_HUB_MS;
  }

  private void restart(int newGeneration, boolean losesState, long nowMs) {
    generation = newGeneration;
    stream = new ReliableStream();
    renewAtMs = NEVER;
    request = Packet.Request.NOTHING;
    probeAtMs = NEVER;
    probeAfterMs = FIRST_PROBE_MS;
    earlyProbes.reset();
    transport.noteChange(place);
    if (losesState) {
      transport.restarted(peer);
    }
    if (blocked || paused) {
      sendBy(nowMs);
    }
  }

  /** Sends a packet soon, though not so often that two confused ends keep each other busy. */
  private void ask(Packet.Request what, long nowMs) {
    request = what;
    owesPacket = true;
    if (requestedMs <= nowMs) {
      requestedMs = Math.max(nowMs, requestedMs + REQUEST_PAUSE_MS);
    }
    sendBy(requestedMs);
  }

  private boolean isPeerBehind(long nowMs) {
    return unreadMs(nowMs) > BEHIND_AFTER_MS;
  }

  private void send(long nowMs) {
    boolean isOpen = transport.fencingToken() != 0 && fencingToken != 0;
    transport.listener().enclose(peer, logMessages::add);
    blocked = !(isOpen && stream.hasRoom()) && transport.listener().hasMessage(peer);
    boolean canWrite = isOpen && stream.hasRoom() && transport.listener().hasMessage(peer);
    paused = canWrite && isPeerBehind(nowMs) && nowMs < writtenMs + BEHIND_PAUSE_MS;
    if (paused) {
      sendBy(writtenMs + BEHIND_PAUSE_MS);
    } else if (canWrite) {
      writtenMs = nowMs;
      byte[] message = transport.listener().takeMessage(peer);
      writeGossip(nowMs);
      stream.write(message, nowMs);
    } else if (isOpen && stream.hasRoom()) {
      writeGossip(nowMs);
    } else if (blocked && fencingToken == 0 && transport.fencingToken() != 0) {
      probeAtMs = Math.min(probeAtMs, nowMs);
    }
    if (request == Packet.Request.RESEND && stream.hasNext()) {
      request = Packet.Request.NOTHING;
    }
    owesPacket |= stream.owesAcknowledgement();
    while (!logMessages.isEmpty() || (isOpen && (owesPacket || stream.hasSegmentToSend()))) {
      Packet.Segment segment = isOpen ? stream.nextSegment() : null;
      boolean hasStream = isOpen && (owesPacket || segment != null);
      transport.send(
          new Address(peer, replica),
          new Packet(
              Packet.takeLogMessages(logMessages), hasStream ? header(request) : null, segment),
          nowMs);
      request = Packet.Request.NOTHING;
      owesPacket &= !hasStream;
    }
    if (stream.awaitsAcknowledgement() && probeAtMs == NEVER) {
      probeAtMs = nowMs + probeAfterMs;
    }
    earlyProbes.schedule(stream, nowMs);
  }

  private void writeGossip(long nowMs) {
    transport
        .gossip()
        .takeNewsFor(peer)
        .ifPresent(news -> stream.write(news, /* isGossip= */ true, nowMs));
  }

  private Packet.Header header(Packet.Request what) {
    return new Packet.Header(
        transport.fencingToken(),
        fencingToken,
        generation,
        stream.tellTaken(),
        stream.takenDigest(),
        stream.acknowledged(),
        what);
  }
}
