package obligo.monitor.post;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import obligo.monitor.time.Pace;

/** This monitor's stream with one other participant: when to send, resend and acknowledge. */
final class Peer {
  static final long NEVER = Long.MAX_VALUE;

  /** How long an acknowledgement may wait for a letter to ride on, and how long it is awaited. */
  private enum Timing {
    PROMPT(450, 900),

    /** For parcels that a hub vouches for. They are seldom lost without its being noticed. */
    LAZY(4_000, 4_600);

    final int acknowledgeMs;
    final int resendMs;

    Timing(int acknowledgeMs, int resendMs) {
      this.acknowledgeMs = acknowledgeMs;
      this.resendMs = resendMs;
    }
  }

  private static final int MOST_LAZY_PIECES = 12;
  private static final int RIDE_EVERY_MS = 1_200;
  private static final int RESPONSIVE_MS = 4_000;

  final int participant;
  final Correspondent correspondent;
  private final Pace pace;
  private final Detour detour = new Detour();
  private Stream stream = new Stream();
  private int incarnation;
  private long letterDueMs = NEVER;
  private long acknowledgeDueMs = NEVER;
  private long resendAtMs = NEVER;
  private long readWhenAcknowledged;
  private long nextRideMs = Long.MIN_VALUE;

  /** The last of its pieces that asked for a prompt acknowledgement. */
  private long promptThrough = -1;

  /** How many pieces we had sent when we last asked for one. */
  private long sentPromptlyThrough;

  private int timeouts;
  private long responsiveUntilMs = Long.MIN_VALUE;
  private boolean greeted;
  private boolean mayLinger;

  Peer(int participant, int incarnation, Correspondent correspondent, Pace pace) {
    this.participant = participant;
    this.incarnation = incarnation;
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
    return detour.route(pace.nowMs());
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
    if (sooner) {
      letterDueMs = deadlineMs;
      mayLinger = deadlineMs > pace.soonMs();
    }
    return sooner;
  }

  /** Puts off a letter that has fallen due, once, unless it was late from the start. */
  void linger(long forMs) {
    if (mayLinger && letterDueMs <= pace.nowMs()) {
      mayLinger = false;
      letterDueMs += forMs;
    }
  }

  void restart(int newIncarnation) {
    incarnation = newIncarnation;
    stream = new Stream();
    readWhenAcknowledged = 0;
    promptThrough = -1;
    sentPromptlyThrough = 0;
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
    Stream.Piece piece = parcel.piece();
    boolean inTrouble = parcel.handling().detour() && !parcel.handling().inKind();
    if (inTrouble && piece != null && timeouts == 0) {
      detour.replyInKind(pace.nowMs());
    }
    if (parcel.acknowledged() != Parcel.ABSENT) {
      responsiveUntilMs = pace.nowMs() + RESPONSIVE_MS;
      acknowledged(parcel.acknowledged());
    }
    if (piece != null) {
      if (parcel.handling().prompt()) {
        promptThrough = Math.max(promptThrough, piece.number());
      }
      boolean repeated = piece.number() < readWhenAcknowledged;
      if (stream.accept(piece)) {
        deliver();
      } else {
        planAcknowledgement();
      }
      if (inTrouble || (repeated && parcel.handling().prompt())) {
        acknowledgeBy(pace.soonMs());
      }
    }
  }

  void deliver() {
    stream.deliver(correspondent::read);
    planAcknowledgement();
  }

  Optional<String> spoiledBecause() {
    return stream.spoiledBecause();
  }

  private void planAcknowledgement() {
    long unacknowledged = stream.read() - readWhenAcknowledged;
    if (unacknowledged >= Stream.WINDOW_PIECES / 2) {
      acknowledgeBy(pace.soonMs());
    } else if (unacknowledged > 0) {
      acknowledgeBy(pace.nowMs() + (owesPromptly() ? Timing.PROMPT : Timing.LAZY).acknowledgeMs);
    }
  }

  void repeatWhatWasVouchedFor() {
    if (timeouts == 0 && stream.unacknowledged() > 0 && sentPromptlyThrough < stream.sent()) {
      stream.rewind();
      hurry(pace.soonMs());
    }
  }

  /** If an acknowledgement is overdue, tries again by another route. */
  void checkResend() {
    if (pace.nowMs() < resendAtMs) {
      return;
    }
    timeouts++;
    detour.take(Route.afterTimeouts(timeouts), pace.nowMs());
    resendAtMs = NEVER;
    greeted = false;
    stream.rewind();
    letterDueMs = pace.nowMs();
    mayLinger = false;
  }

  /**
   * Hands out the parcels that carry all that there is to say.
   *
   * @param vouchedFor whether a hub will give a receipt for them
   */
  void send(int self, int ownIncarnation, boolean vouchedFor, Consumer<Parcel> out) {
    boolean urgent = letterDueMs <= pace.soonMs();
    letterDueMs = NEVER;
    List<Stream.Piece> pieces = incarnation == 0 ? List.of() : takePieces();
    boolean greets = incarnation == 0 && !greeted;
    greeted |= greets;
    boolean prompt =
        !vouchedFor
            || onDetour()
            || timeouts > 0
            || greets
            || stream.unacknowledged() >= MOST_LAZY_PIECES;
    if (greets || !pieces.isEmpty()) {
      expectAcknowledgement(prompt ? Timing.PROMPT : Timing.LAZY);
    }
    long acknowledged = takeAcknowledgement(!pieces.isEmpty());
    Parcel.Handling handling =
        new Parcel.Handling(
            greets || (urgent && !pieces.isEmpty()),
            onDetour(),
            detour.isInKind(pace.nowMs()),
            prompt && !pieces.isEmpty());
    if (pieces.isEmpty() && (greets || acknowledged != Parcel.ABSENT)) {
      out.accept(
          new Parcel(self, participant, ownIncarnation, incarnation, handling, acknowledged, null));
    }
    for (Stream.Piece piece : pieces) {
      out.accept(
          new Parcel(
              self, participant, ownIncarnation, incarnation, handling, acknowledged, piece));
      acknowledged = Parcel.ABSENT;
    }
  }

  /** A peer that seems to be gone gets one piece for each timeout, until it acknowledges. */
  private List<Stream.Piece> takePieces() {
    if (isOverdue()) {
      return stream.send(resendAtMs == NEVER ? 1 : 0);
    }
    while (stream.hasRoom() && correspondent.hasLetter()) {
      stream.write(correspondent.write());
    }
    return stream.send(Stream.WINDOW_PIECES);
  }

  /** One that is not yet due rides on a letter, but not on every letter of a steady flow. */
  private long takeAcknowledgement(boolean rides) {
    long nowMs = pace.nowMs();
    boolean nearlyDue = acknowledgeDueMs <= nowMs + Timing.PROMPT.acknowledgeMs;
    boolean worthARide = rides && acknowledgeDueMs != NEVER && nowMs >= nextRideMs;
    if (!nearlyDue && !worthARide) {
      return Parcel.ABSENT;
    }
    acknowledgeDueMs = NEVER;
    nextRideMs = nowMs + RIDE_EVERY_MS;
    readWhenAcknowledged = stream.read();
    return incarnation == 0 ? Parcel.ABSENT : readWhenAcknowledged;
  }

  private boolean owesPromptly() {
    return promptThrough >= readWhenAcknowledged;
  }

  private void expectAcknowledgement(Timing timing) {
    resendAtMs = Math.min(resendAtMs, pace.nowMs() + timing.resendMs);
    sentPromptlyThrough = timing == Timing.PROMPT ? stream.sent() : sentPromptlyThrough;
  }

  private void acknowledged(long count) {
    boolean wasHeldBack = !stream.hasRoom() || isOverdue();
    if (stream.acknowledge(count)) {
      timeouts = 0;
      Timing timing = count < sentPromptlyThrough ? Timing.PROMPT : Timing.LAZY;
      resendAtMs = stream.unacknowledged() > 0 ? pace.nowMs() + timing.resendMs : NEVER;
      if (stream.hasUnsent() || (wasHeldBack && correspondent.hasLetter())) {
        hurry(pace.soonMs());
      }
    }
  }

  private void acknowledgeBy(long deadlineMs) {
    acknowledgeDueMs = Math.min(acknowledgeDueMs, deadlineMs);
  }
}
