package obligo.engine.session;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import obligo.engine.parallel.Parallelism;
import obligo.model.Layout;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Feed;
import obligo.protocol.Notice;
import obligo.protocol.Obligations;
import obligo.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * How long each frame may wait for others to share its packet. A node's frames leave in its {@link
 * Turns}, if those come sooner. See journal/what-a-wait-is-worth.md.
 */
final class Pacing {
  /** A cancellation decides nothing, so it waits this long for a packet to ride on. */
  static final int CANCEL_WAIT_MS = 300;

  /** A relayed batch waits so long for those of other hubs, which may be in other sites. */
  static final int RELAYED_ASK_MS = 22;

  /** A relayed answer waits so long for those of other nodes. */
  static final int RELAYED_ANSWER_MS = 15;

  /** News that no verdict waits for leaves within so long. */
  private static final int UNAWAITED_MS = 2_000;

  /** Between two nodes, a frame waits no longer than this for its turn. */
  private static final int ROUND_MS = 130;

  /** Silence starts no further step, so even an urgent batch is told it only every third epoch. */
  private static final int URGENT_SILENCE_MS = 220;

  private static final int URGENT_SILENCE_EPOCHS = 3;

  /** The answer to a {@linkplain Obligations#isSpare spare} batch waits so long for more. */
  private static final int SPARE_ANSWER_MS = 420;

  /** More than this is a backlog, which gains nothing by waiting for company. */
  private static final int MOST_DEFERRED_ROWS = 50_000;

  private final Layout layout;
  private final int self;
  private final Turns turns;
  private final Transport transport;
  private final IntFunction<Session> sessions;
  private boolean areEndsAwaited;

  Pacing(Layout layout, int self, Turns turns, Transport transport, IntFunction<Session> sessions) {
    this.layout = layout;
    this.self = self;
    this.turns = turns;
    this.transport = transport;
    this.sessions = sessions;
  }

  /** Whether this monitor and a peer are two hubs, which ask each other only to relay. */
  boolean areHubs(int peer) {
    return peer != self && layout.isHub(peer) && layout.isHub(self);
  }

  boolean takesTurnsWith(int peer) {
    return isFromNodeToHub(peer) && !turns.areOver();
  }

  private boolean isFromNodeToHub(int peer) {
    return layout.isHub(peer) && !layout.isHub(self);
  }

  /** The wait of a batch, and the usual one of its answers. */
  int ofBatch(int peer, Obligations batch) {
    if (areHubs(peer)) {
      return RELAYED_ANSWER_MS;
    }
    return batch.isUrgent() || layout.isHub(self) ? 0 : forATurn(peer);
  }

  int forATurn(int peer) {
    return layout.isHub(peer) ? Turns.LONGEST_WAIT_MS : ROUND_MS;
  }

  /** {@code told} is how far the batch's last answer went, or null if this is the first. */
  int ofAnswer(int peer, IncomingBatch batch, Answers answers, @Nullable Coverage told) {
    if (batch.obligations.isSpare() && told != null) {
      return SPARE_ANSWER_MS;
    }
    boolean isAwaited =
        isFromNodeToHub(peer)
            ? told == null || (!batch.isFollowing() && told.through() < turns.lastEpoch())
            : told == null && batch.isOverdue();
    boolean mayRest =
        told != null
            && batch.waitMs == 0
            && !layout.isHub(self)
            && !layout.isHub(peer)
            && answers.matches().size() == 0
            && answers.gaps().isEmpty()
            && !batch.hasSentAhead();
    // All members speak in the same epochs, so their keeper has one news for its owners.
    boolean isInTurn =
        Feed.isFeed(batch.obligations) && answers.coverage().through() % URGENT_SILENCE_EPOCHS == 0;
    return isAwaited ? 0 : mayRest && !isInTurn ? URGENT_SILENCE_MS : batch.waitMs;
  }

  /** Hubs must from now on hear at once of ended epochs, and of those that they have yet to. */
  void awaitEnds(int[] hubs, long nowMs) {
    if (!areEndsAwaited) {
      areEndsAwaited = true;
      for (int hub : hubs) {
        transport.sendBy(hub, nowMs);
      }
    }
  }

  /** The peer is another participant. */
  void send(int peer, Notice notice, long nowMs) {
    if (notice instanceof Notice.Ended ended && !ended.anyClosed() && !areEndsAwaited) {
      sessions.apply(peer).channel.write(notice);
      transport.sendBy(peer, nowMs + UNAWAITED_MS);
    } else {
      // The watermarks that a hub relays for an ended epoch follow at once.
      int atAHubMs = notice instanceof Notice.Ended && areHubs(peer) ? RELAYED_ANSWER_MS : 0;
      int waitMs = layout.isHub(self) ? atAHubMs : Turns.LONGEST_WAIT_MS;
      sendWithin(peer, waitMs, 0, nowMs, session -> session.channel.write(notice));
    }
  }

  /** Has a frame with so many rows leave within this time. */
  void sendWithin(int peer, int waitMs, int rows, long nowMs, Consumer<Session> writing) {
    Session session = sessions.apply(peer);
    if (waitMs > 0 && takesTurnsWith(peer)) {
      boolean isBulk = session.defer(writing, rows) > MOST_DEFERRED_ROWS;
      turns.sendBy(peer, isBulk ? nowMs : nowMs + waitMs);
    } else {
      writing.accept(session);
      transport.sendBy(peer, nowMs + (turns.areOver() ? 0 : waitMs));
      if (waitMs == ROUND_MS) {
        turns.sendInTurn(peer, rows);
      }
    }
  }

  /** Writes the frames whose turn with a hub has come, and returns when the next does. */
  long releaseTurns(long nowMs, Parallelism parallelism) {
    List<Session> due = new ArrayList<>(0);
    turns.release(nowMs, hub -> due.add(sessions.apply(hub)));
    if (parallelism.isOn()) {
      parallelism.forEach(due, Session::deferredRows, Session::writeDeferred);
    }
    for (Session session : due) {
      if (session.release()) {
        turns.sendBy(session.peer, nowMs + CANCEL_WAIT_MS);
      }
      transport.sendBy(session.peer, nowMs);
    }
    return turns.nextMs();
  }
}
