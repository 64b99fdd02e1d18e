package obligo.control;

import java.util.Optional;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * An operator's word that a partition goes on without what it has lost. It judges no instance of an
 * epoch before the <b>cut</b> from then on, since any of those may have had its verdict. {@code
 * models/loss.pml} checks this.
 *
 * @param grant what the partition then holds. Its limit is the cut
 * @param stamp above every fencing token and count of commands of the lost history. The partition's
 *     own go on from there
 */
public record AcceptedLoss(EpochGrant grant, long stamp) {
  /** Leaves room for a lease in every second, each of which skips up to 2^20 tokens. */
  public static long stampAt(long unixSeconds) {
    return unixSeconds << 20;
  }

  public long cut() {
    return grant.limit();
  }

  /** Whether a partition that has applied so many commands has yet to take the cut. */
  public boolean isNewTo(long commands) {
    return commands < stamp;
  }

  static Optional<AcceptedLoss> readOptional(ByteReader in) {
    return in.readBool()
        ? Optional.of(new AcceptedLoss(EpochGrant.read(in), in.readAtMost(Long.MAX_VALUE / 4)))
        : Optional.empty();
  }

  static void writeOptional(Optional<AcceptedLoss> loss, ByteWriter out) {
    out.writeBool(loss.isPresent());
    if (loss.isPresent()) {
      loss.get().grant.write(out);
      out.writeVarint(loss.get().stamp);
    }
  }
}
