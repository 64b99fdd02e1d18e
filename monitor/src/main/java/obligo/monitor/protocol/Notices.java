package obligo.monitor.protocol;

import java.util.ArrayList;
import java.util.List;
import obligo.monitor.protocol.MessageModel.Field;
import obligo.monitor.protocol.MessageModel.Flag;
import obligo.transport.Address;

/**
 * What passes between nodes and hubs besides obligations.
 *
 * @param lowWatermark the first epoch that the owners whom the sender speaks for can still ask
 *     about, or {@link #NO_LOW_WATERMARK}
 * @param ended the last epoch that any of the sender's nodes has ended, or -1. A hub tells its own
 *     nodes that of the whole cluster, with each low watermark
 * @param anyClosed whether any of them has closed
 * @param ownerLag about how many epochs the sender's owner is behind its own settler
 * @param crowding how much room the sender has for the receiver's obligations
 * @param credit the receiver's {@link Credit}, which is a power of two, and has a special meaning
 *     below {@link Credit#LEAST}; or 0 if it has been told none
 */
public record Notices(
    List<Lease> leases,
    long lowWatermark,
    long ended,
    boolean anyClosed,
    int ownerLag,
    Crowding crowding,
    int credit) {
  public static final long NO_LOW_WATERMARK = -1;

  static final Notices NONE =
      new Notices(List.of(), NO_LOW_WATERMARK, -1, false, 0, Crowding.NONE, 0);

  /** Which monitor serves a participant now. */
  public record Lease(int participant, long fencingToken, int replica) {}

  /** Writes these, or reads some. {@code last} are those that the session carried before. */
  Notices code(MessageModel model, Notices last, int participants) {
    long nowEnded = model.epoch(Field.ENDED, last.ended, ended);
    if (!model.flag(
        Flag.HAS_NOTICES,
        0,
        !leases.isEmpty()
            || lowWatermark != NO_LOW_WATERMARK
            || anyClosed != last.anyClosed
            || ownerLag != last.ownerLag
            || crowding != last.crowding
            || credit != last.credit)) {
      return new Notices(
          List.of(),
          NO_LOW_WATERMARK,
          nowEnded,
          last.anyClosed,
          last.ownerLag,
          last.crowding,
          last.credit);
    }
    List<Lease> coded = new ArrayList<>();
    int count = model.atMost(Field.RARE, 0, Integer.MAX_VALUE, leases.size());
    for (int i = 0; i < count; i++) {
      Lease lease = model.reading() ? new Lease(0, 1, 0) : leases.get(i);
      coded.add(
          new Lease(
              model.atMost(Field.LEASE, 0, participants - 1, lease.participant),
              1 + model.atMost(Field.LEASE, 1, Long.MAX_VALUE / 2, lease.fencingToken - 1),
              model.atMost(Field.LEASE, 2, Address.REPLICAS - 1, lease.replica)));
    }
    return new Notices(
        coded,
        model.epoch(Field.LOW_WATERMARK, nowEnded, lowWatermark),
        nowEnded,
        model.flag(Flag.HAS_NOTICES, 1, anyClosed),
        model.atMost(Field.RARE, 1, Integer.MAX_VALUE, ownerLag),
        Crowding.values()[
            model.atMost(Field.LEASE, 3, Crowding.FULL.ordinal(), crowding.ordinal())],
        1 << model.atMost(Field.LEASE, 4, Integer.SIZE - 2, Integer.numberOfTrailingZeros(credit)));
  }
}
