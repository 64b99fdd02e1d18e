package obligo.monitor.post;

import org.jspecify.annotations.Nullable;

/**
 * What travels from one monitor to another, whatever the route.
 *
 * @param sender the origin's incarnation
 * @param receiver the destination's, or 0 if the sender does not know it
 * @param acknowledged how many of the receiver's pieces the sender has read, or {@link #ABSENT}
 */
record Parcel(
    int origin,
    int destination,
    int sender,
    int receiver,
    Handling handling,
    long acknowledged,
    Stream.@Nullable Piece piece) {
  static final long ABSENT = -1;

  /**
   * What the sender asks of hubs and of the receiver.
   *
   * @param urgent whether it has no time left to wait at a hub
   * @param detour whether it is to pass one hub only
   * @param inKind whether it does so only because the receiver's parcels did
   * @param prompt whether the sender expects an acknowledgement soon
   */
  record Handling(boolean urgent, boolean detour, boolean inKind, boolean prompt) {
    static final Handling PLAIN = new Handling(false, false, false, false);
  }

  /** About as many bytes as it adds to a packet. */
  int weight() {
    return 4 + (piece == null ? 0 : piece.bytes().length);
  }

  /** Whether its sender will be slow to miss it, and relies on hubs to see that it arrives. */
  boolean isVouchedFor() {
    return piece != null && !handling.prompt;
  }

  Parcel urgently() {
    Handling hurried = new Handling(true, handling.detour, handling.inKind, handling.prompt);
    return new Parcel(origin, destination, sender, receiver, hurried, acknowledged, piece);
  }
}
