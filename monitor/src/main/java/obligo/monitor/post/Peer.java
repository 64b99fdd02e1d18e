package obligo.monitor.post;

import java.util.function.Consumer;
import obligo.monitor.time.Pace;

/** This monitor's stream with one other participant: when to send, resend and acknowledge. */
final class Peer {
  static final long NEVER = Long.MAX_VALUE;

  /** Long, so that nearly every acknowledgement rides on a letter. */
  private static final int ACKNOWLEDGE_MS = 450;

  private static final int RESEND_MS = 900;
  private static final int DETOUR_MS = 10_000;
  private static final int RESPONSIVE_MS = 4_000;

  final int participant;
  final Correspondent correspondent;
  private final Pace pace;
  private Stream stream = new Stream();
  private int incarnation;
  private long letterDueMs = NEVER;
  private long acknowledgeDueMs = NEVER;
  private long resendAtMs = NEVER;
  private long readWhenAcknowledged;
  private int timeouts;
  private Route rerouted = Route.USUAL;
  private long reroutedUntilMs = Long.MIN_VALUE;
  private long responsiveUntilMs = Long.MIN_VALUE;
  private boolean greeted;

  Peer(int participant, Correspondent correspondent, Pace pace) {
    this.participant = participant;
    this.correspondent = correspondent;
    this.pace = pace;
  }

  int incarnation() {
    return incarnation;
  }

  long dueMs() {
    return Math.min(letterDueMs, acknowledgeDueMs);
  }

  long resendAtMs() {
    return resendAtMs;
  }

  boolean isIdle() {
    return dueMs() == NEVER && resendAtMs == NEVER;
  }

  boolean isResponsive() {
    return pace.nowMs() < responsiveUntilMs;
  }

  boolean isOverdue() {
    return timeouts > 1;
  }

  Route route() {
    return pace.nowMs() < reroutedUntilMs ? rerouted : Route.USUAL;
  }

  private boolean onDetour() {
    return route() != Route.USUAL;
  }

  /** Whether it has been silent for so long that it may have moved. */
  boolean isLost() {
    return timeouts > 3 || incarnation == 0;
  }

  /** True if the deadline is sooner than the one that it had. */
  boolean hurry(long deadlineMs) {
    boolean sooner = deadlineMs < letterDueMs;
    letterDueMs = Math.min(letterDueMs, deadlineMs);
    return sooner;
  }

  void restart(int newIncarnation) {
    incarnation = newIncarnation;
    stream = new Stream();
    readWhenAcknowledged = 0;
    resendAtMs = NEVER;
    timeouts = 0;
    correspondent.restart();
    if (correspondent.hasLetter()) {
      hurry(pace.soonMs());
    }
  }

  /** It does not know our incarnation. Any parcel will tell it. */
  void introduce() {
    acknowledgeDueMs = pace.soonMs();
  }

  void receive(Parcel parcel) {
    if (parcel.detour() && parcel.number() != Parcel.ABSENT && !onDetour() && timeouts == 0) {
      reroute(Route.DETOUR, RESEND_MS);
    }
    if (parcel.acknowledged() != Parcel.ABSENT) {
      responsiveUntilMs = pace.nowMs() + RESPONSIVE_MS;
      acknowledged(parcel.acknowledged());
    }
    if (parcel.number() != Parcel.ABSENT) {
      if (stream.accept(new Stream.Piece(parcel.number(), parcel.endsLetter(), parcel.piece()))) {
        deliver();
      }
      if (parcel.detour() || parcel.number() < readWhenAcknowledged) {
        acknowledgeBy(pace.soonMs());
      }
    }
  }

  void deliver() {
    stream.deliver(correspondent::read);
    long unacknowledged = stream.read() - readWhenAcknowledged;
    if (unacknowledged > 0) {
      acknowledgeBy(
          unacknowledged >= Stream.WINDOW_PIECES / 4
              ? pace.soonMs()
              : pace.nowMs() + ACKNOWLEDGE_MS);
    }
  }

  /** If an acknowledgement is overdue, tries again by another route. */
  void checkResend() {
    if (pace.nowMs() < resendAtMs) {
      return;
    }
    timeouts++;
    reroute(Route.afterTimeouts(timeouts), DETOUR_MS);
    resendAtMs = NEVER;
    greeted = false;
    stream.rewind();
    letterDueMs = pace.nowMs();
  }

  /** Hands out the parcels that carry all that there is to say. */
  void send(int self, Consumer<Parcel> out) {
    boolean acknowledge = acknowledgeDueMs != NEVER;
    boolean urgent = letterDueMs <= pace.soonMs();
    letterDueMs = NEVER;
    acknowledgeDueMs = NEVER;
    if (incarnation == 0) {
      greet(self, out);
      return;
    }
    // A peer that seems to be gone gets one piece for each timeout, until it acknowledges.
    boolean probing = isOverdue();
    while (!probing && stream.hasRoom() && correspondent.hasLetter()) {
      stream.write(correspondent.write());
    }
    long[] acknowledged = {acknowledge ? stream.read() : Parcel.ABSENT};
    readWhenAcknowledged = acknowledge ? stream.read() : readWhenAcknowledged;
    stream.send(
        !probing ? Stream.WINDOW_PIECES : resendAtMs == NEVER ? 1 : 0,
        piece -> {
          out.accept(
              new Parcel(
                  self,
                  incarnation,
                  urgent,
                  onDetour(),
                  acknowledged[0],
                  piece.number(),
                  piece.endsLetter(),
                  piece.bytes()));
          acknowledged[0] = Parcel.ABSENT;
        });
    if (acknowledged[0] != Parcel.ABSENT) {
      out.accept(
          new Parcel(
              self,
              incarnation,
              false,
              onDetour(),
              acknowledged[0],
              Parcel.ABSENT,
              false,
              new byte[0]));
    }
    if (stream.awaitsAcknowledgement() && resendAtMs == NEVER) {
      resendAtMs = pace.nowMs() + RESEND_MS;
    }
  }

  private void greet(int self, Consumer<Parcel> out) {
    if (!greeted) {
      greeted = true;
      resendAtMs = pace.nowMs() + RESEND_MS;
      out.accept(
          new Parcel(self, 0, true, onDetour(), Parcel.ABSENT, Parcel.ABSENT, false, new byte[0]));
    }
  }

  private void acknowledged(long count) {
    boolean wasHeldBack = !stream.hasRoom() || isOverdue();
    if (stream.acknowledge(count)) {
      timeouts = 0;
      resendAtMs = stream.awaitsAcknowledgement() ? pace.nowMs() + RESEND_MS : NEVER;
      if (stream.hasUnsent() || (wasHeldBack && correspondent.hasLetter())) {
        hurry(pace.soonMs());
      }
    }
  }

  private void reroute(Route route, int forMs) {
    rerouted = route;
    reroutedUntilMs = pace.nowMs() + forMs;
  }

  private void acknowledgeBy(long deadlineMs) {
    acknowledgeDueMs = Math.min(acknowledgeDueMs, deadlineMs);
  }
}
