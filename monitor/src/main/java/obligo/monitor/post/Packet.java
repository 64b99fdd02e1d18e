package obligo.monitor.post;

import java.util.List;

/**
 * What one monitor sends to a neighbour at one time.
 *
 * @param number what a receipt for it must name, or {@link #UNNUMBERED} if none is wanted
 * @param receipts the numbers of the neighbour's packets whose parcels have been passed on, or read
 * @param turn from a node to its hub, see {@link Turn}; or else {@link Turn#UNTOLD} or {@link
 *     Turn#KEPT}
 * @param logMessages between an owner and its registrar
 */
record Packet(
    int number, List<Integer> receipts, int turn, List<byte[]> logMessages, List<Parcel> parcels) {
  static final int UNNUMBERED = -1;

  /** Numbers wrap round. One that is mistaken for another costs time, and nothing else. */
  static final int NUMBER_BITS = 8;

  static int wrap(int number) {
    return number & ((1 << NUMBER_BITS) - 1);
  }
}
