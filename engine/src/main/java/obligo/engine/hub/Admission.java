package obligo.engine.hub;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import obligo.protocol.Answerer.Reply;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/**
 * Which batches a router has room for. Those with long windows may take half of it.
 *
 * <p>The room may be held by batches that wait for epochs which never come, while others ask only
 * about the past. So a router that stays full takes a few <b>guests</b> in a small part of it,
 * answers what it can, and hands them back when the next ones come. No other batch is ever handed
 * back once it has been taken, so only a guest's work is done twice.
 */
final class Admission {
  /** One stay in two is this long, one in four twice that, and so on. So any is long enough. */
  private static final long SHORTEST_STAY_MS = 400;

  /** While batches end, room will come by itself, and guests change so many times as seldom. */
  private static final int RARER = 32;

  /** The next stay is short again once the room has sufficed for so long. */
  private static final long FORGET_MS = 10_000;

  private static final long MOST_GUEST_BYTES = 2 << 20;
  private static final int PART_FOR_GUESTS = 8;

  private final Agenda agenda;

  /** With null until it has been routed. */
  private final Map<Reply, @Nullable RoutedBatch> guests = new LinkedHashMap<>();

  private long guestBytesLeft;
  private long stays;
  private long stayBeganMs;
  private long fullAtMs = Long.MIN_VALUE;

  Admission(Agenda agenda) {
    this.agenda = agenda;
  }

  /**
   * False if the batch should be handed back.
   *
   * @param queuedBytes of the batches that have been taken, and not yet routed
   */
  boolean admits(Obligations batch, Reply reply, long queuedBytes, long room, long nowMs) {
    if (agenda.batchBytes() + queuedBytes <= roomFor(batch, room)) {
      return true;
    } else if (nowMs - FORGET_MS > fullAtMs) {
      stays = 0;
      stayBeganMs = nowMs;
      guestBytesLeft = 0;
    }
    fullAtMs = nowMs;
    if (isStayOver(nowMs)) {
      endStay(queuedBytes, room);
      stays++;
      stayBeganMs = nowMs;
      guestBytesLeft = roomForGuests(room);
    }
    if (guestBytesLeft <= 0) {
      return false;
    }
    guestBytesLeft -= RoutedBatch.bytesOf(batch);
    guests.put(reply, null);
    stayBeganMs = nowMs;
    return true;
  }

  void noteRouted(Reply reply, RoutedBatch batch, long nowMs) {
    if (!guests.isEmpty() && guests.containsKey(reply)) {
      guests.put(reply, batch);
      stayBeganMs = nowMs;
    }
  }

  private static long roomFor(Obligations batch, long room) {
    return Agenda.Era.of(batch).lastsLong() ? room / 2 : room - roomForGuests(room);
  }

  private static long roomForGuests(long room) {
    return Math.clamp(room / PART_FOR_GUESTS, 1, MOST_GUEST_BYTES);
  }

  private boolean isStayOver(long nowMs) {
    long stayMs = SHORTEST_STAY_MS * Long.lowestOneBit(stays + 1);
    boolean isStalled = agenda.lastEndMs() <= nowMs - stayMs;
    return nowMs - stayBeganMs >= (isStalled ? stayMs : RARER * stayMs)
        && guests.entrySet().stream()
            .noneMatch(each -> awaitsARoute(each.getKey(), each.getValue()));
  }

  private static boolean awaitsARoute(Reply reply, @Nullable RoutedBatch guest) {
    return !reply.isCancelled() && (guest == null || guest.awaitsARoute());
  }

  /** A guest stays for good if there is room for it by now. */
  private void endStay(long queuedBytes, long room) {
    guests.values().removeIf(guest -> guest == null || guest.hasEnded());
    long held = agenda.batchBytes() + queuedBytes;
    for (RoutedBatch guest : guests.values()) {
      held -= requireNonNull(guest).bytes;
    }
    for (RoutedBatch each : guests.values()) {
      RoutedBatch guest = requireNonNull(each);
      if (held > roomFor(guest.rows(), room) && guest.handBack()) {
        agenda.drop(guest);
      } else {
        held += guest.bytes;
      }
    }
    guests.clear();
  }
}
