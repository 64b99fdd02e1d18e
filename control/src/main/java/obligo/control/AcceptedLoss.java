package obligo.control;

import java.util.Optional;
import java.util.OptionalLong;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;

/**
 * An operator's word that a partition goes on without what it has lost. It declares no instance of
 * an epoch before the <b>cut</b> from then on, since any of those may have had its verdict. {@code
 * models/loss.pml} checks this.
 *
 * @param grant what the partition then holds. Its limit is the cut
 * @param stamp above every fencing token and count of commands of the lost history. The partition's
 *     own go on from there
 * @param readThrough no lost verdict rested on an event of a later epoch, nor on a version of the
 *     rules that the control log lacks. Empty if that is not known
 */
public record AcceptedLoss(EpochGrant grant, long stamp, OptionalLong readThrough) {
  private static final int ABSENT = 0;
  private static final int UNBOUNDED = 1;
  private static final int BOUNDED = 2;

  /** That of the year 2004. Tokens that count from 1 would need a billion leases to get there. */
  private static final long LEAST_STAMP = stampAt(1L << 30);

  public AcceptedLoss(EpochGrant grant, long stamp) {
    this(grant, stamp, OptionalLong.empty());
  }

  /** Leaves room for a lease in every second, each of which skips up to 2^20 tokens. */
  public static long stampAt(long unixSeconds) {
    return unixSeconds << 20;
  }

  /** Whether an owner that has this fencing token has gone on from some stamp. */
  public static boolean precedes(long fencingToken) {
    return fencingToken >= LEAST_STAMP;
  }

  public long cut() {
    return grant.limit();
  }

  /** Whether a partition that has applied so many commands has yet to take the cut. */
  public boolean isNewTo(long commands) {
    return commands < stamp;
  }

  static Optional<AcceptedLoss> readOptional(ByteReader in) {
    int form = in.readBelow(BOUNDED + 1);
    return form == ABSENT
        ? Optional.empty()
        : Optional.of(
            new AcceptedLoss(
                EpochGrant.read(in),
                in.readAtMost(Long.MAX_VALUE / 4),
                form == BOUNDED
                    ? OptionalLong.of(in.readAtMost(Epochs.FOREVER))
                    : OptionalLong.empty()));
  }

  static void writeOptional(Optional<AcceptedLoss> loss, ByteWriter out) {
    out.writeVarint(
        loss.map(it -> it.readThrough.isPresent() ? BOUNDED : UNBOUNDED).orElse(ABSENT));
    if (loss.isPresent()) {
      loss.get().grant.write(out);
      out.writeVarint(loss.get().stamp);
      loss.get().readThrough.ifPresent(out::writeVarint);
    }
  }
}
