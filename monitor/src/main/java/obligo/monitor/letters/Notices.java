package obligo.monitor.letters;

import java.util.ArrayList;
import java.util.List;
import obligo.model.Epochs;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;

/**
 * What passes between nodes and hubs besides obligations.
 *
 * @param floor the first epoch that the owners whom the sender speaks for can still ask about, or
 *     {@link #NO_FLOOR}
 */
public record Notices(List<Lease> leases, long floor) {
  public static final long NO_FLOOR = -1;

  /** Which monitor serves a participant now. */
  public record Lease(int participant, int incarnation, int seat) {}

  void write(BitWriter out) {
    out.writeSmall(floor + 1);
    out.writeSmall(leases.size());
    int previous = 0;
    for (Lease lease : leases) {
      out.writeSigned(lease.participant - previous);
      out.writeSmall(lease.incarnation - 1);
      out.writeSmall(lease.seat);
      previous = lease.participant;
    }
  }

  static Notices read(int participants, BitReader in) {
    long floor = in.readSmall() - 1;
    in.require(floor <= Epochs.FOREVER);
    List<Lease> leases = new ArrayList<>();
    long participant = 0;
    for (int left = in.readCount(); left > 0; left--) {
      participant += in.readSigned();
      in.require(participant >= 0 && participant < participants);
      leases.add(
          new Lease((int) participant, in.readAtMost(Integer.MAX_VALUE - 1) + 1, in.readAtMost(2)));
    }
    return new Notices(leases, floor);
  }
}
