package obligo.node.link;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import obligo.node.link.Frames.Frame;
import org.jspecify.annotations.Nullable;

/**
 * The way to one other process. It is dialled when there is something to send, and whichever end
 * dialled, both use the one connection, so that acknowledgements can ride on data.
 *
 * <p>A firewall may pass only the connections that one end dials. So if what is sent gets nowhere,
 * the other end dials.
 */
final class Link {
  /** Two connections that are made this close together are taken for both ends dialling at once. */
  private static final Duration CROSSING = Duration.ofSeconds(3);

  private static final long MIN_PAUSE_MS = 25;
  private static final long MAX_PAUSE_MS = 400;
  private static final long REVIEW_AFTER_MS = 1_000;
  private static final Duration BETWEEN_LOOKS_AT_THE_PATH = Duration.ofMillis(200);
  private static final int MAX_WAITING_FRAMES = 256;

  private final Links links;
  private final String peer;
  private final Queue<Frame> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private @Nullable Connection current;
  private long establishedNanos;
  private boolean dialling;
  private boolean movedSinceDial;
  private long pauseMs;
  private boolean isReviewDue;
  private boolean hasBeenUp;
  private boolean wasAway;
  private volatile long readNanos = System.nanoTime() - Duration.ofDays(1).toNanos();
  private volatile long stallNanos;
  private long lookedNanos = System.nanoTime();
  private long turnedNanos = System.nanoTime() - CROSSING.toNanos();

  Link(Links links, String peer) {
    this.links = links;
    this.peer = peer;
  }

  String peer() {
    return peer;
  }

  /** Sends the frame now or once connected, or says that there is no room for it. */
  boolean send(Frame frame) {
    reviewSoon();
    if (current != null) {
      return current.send(frame);
    }
    if (waiting.size() >= MAX_WAITING_FRAMES || waitingBytes > links.protocol().maxBodyBytes()) {
      links.meter().dropped(1);
      return false;
    }
    waiting.add(frame);
    waitingBytes += frame.body().length;
    connect();
    return true;
  }

  /** Whether it was up once, and could not be dialled since it went down. */
  boolean wasAway() {
    return wasAway;
  }

  boolean isAcknowledged(Duration lately) {
    return current != null && current.isAcknowledged(lately);
  }

  void noteRead(Connection via) {
    readNanos = System.nanoTime();
    if (readNanos - lookedNanos > BETWEEN_LOOKS_AT_THE_PATH.toNanos()) {
      lookedNanos = readNanos;
      stallNanos = Math.min(via.stallOfAFullPath().toNanos(), Sockets.UNACKNOWLEDGED.toNanos());
    }
    links.protocol().afterRead(peer);
  }

  /** Less the time for which TCP may be recovering from a loss. Any thread may ask. */
  long nanosSinceRead() {
    return Math.max(0, System.nanoTime() - readNanos - stallNanos);
  }

  void connect() {
    if (current != null) {
      links.changed(peer, true);
    } else if (!dialling) {
      dialling = true;
      links.after(pauseMs, this::dial);
    }
  }

  /** Dials even if there is a connection, which the new one then replaces. */
  void dialAnew() {
    if (!dialling) {
      dialling = true;
      movedSinceDial = false;
      links.dial(this);
    }
  }

  private void reviewSoon() {
    if (!isReviewDue && links.canBeCalledBack()) {
      isReviewDue = true;
      links.after(REVIEW_AFTER_MS, this::review);
    }
  }

  private void review() {
    isReviewDue = false;
    if ((current != null && !current.isStuck())
        || System.nanoTime() - turnedNanos < CROSSING.toNanos()) {
      return;
    }
    turnedNanos = System.nanoTime();
    if (current == null || current.dialled()) {
      links.askForACall(peer);
    } else {
      dialAnew();
    }
  }

  private void dial() {
    if (current == null) {
      movedSinceDial = false;
      links.dial(this);
    } else {
      dialling = false;
    }
  }

  void dialFailed() {
    dialling = false;
    if (current == null) {
      wasAway = hasBeenUp;
      pauseMs = Math.clamp(2 * pauseMs, MIN_PAUSE_MS, MAX_PAUSE_MS);
      links.meter().dropped(waiting.size());
      waiting.clear();
      waitingBytes = 0;
      links.changed(peer, false);
      links.protocol().lost(peer);
    }
  }

  void established(Connection fresh) {
    if (fresh.dialled() && movedSinceDial) {
      fresh.close();
      dialFailed();
      return;
    }
    dialling &= !fresh.dialled();
    Connection old = current;
    if (old != null && crossed(old, fresh) && old.dialled() == links.outranks(peer)) {
      fresh.closeAfter(CROSSING);
      return;
    }
    if (old != null) {
      // It stays readable for a while, for whatever is on its way.
      old.closeAfter(CROSSING);
    }
    current = fresh;
    hasBeenUp = true;
    wasAway = false;
    links.changed(peer, true);
    establishedNanos = System.nanoTime();
    pauseMs = 0;
    waiting.forEach(fresh::send);
    waiting.clear();
    waitingBytes = 0;
  }

  /** Otherwise the peer has dialled because it has lost the old connection. */
  private boolean crossed(Connection old, Connection fresh) {
    return old.dialled() != fresh.dialled()
        && System.nanoTime() - establishedNanos < CROSSING.toNanos();
  }

  @SuppressWarnings("ReferenceEquality") // Connections have identity.
  void closed(Connection connection) {
    if (connection == current) {
      current = null;
      pauseMs = MIN_PAUSE_MS;
      links.changed(peer, false);
      links.protocol().lost(peer);
    }
  }

  /** The peer has moved, so a dial that is under way also leads to the wrong place. */
  void hangUp() {
    movedSinceDial = true;
    if (current != null) {
      current.close();
    }
  }
}
