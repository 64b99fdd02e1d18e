package obligo.control;

import java.util.Optional;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * What the control log knows of one partition.
 *
 * @param confirmed how many commands it is known to have committed
 * @param loss the last that was accepted
 */
record PartitionAccount(EpochGrant grant, long confirmed, Optional<AcceptedLoss> loss) {
  static final PartitionAccount NEW = new PartitionAccount(EpochGrant.NONE, 0, Optional.empty());

  PartitionAccount with(EpochGrant other) {
    return new PartitionAccount(other, confirmed, loss);
  }

  /**
   * Whether that standing is from before the loss, and so says nothing of the partition as it goes
   * on.
   */
  boolean predatesLoss(PartitionStanding standing) {
    return loss.filter(last -> last.isNewTo(standing.commands())).isPresent();
  }

  /** Whether a partition of that standing holds a grant that the control log lacks. */
  boolean isBehind(PartitionStanding standing) {
    return !predatesLoss(standing) && standing.grant().index() > grant.mark().index();
  }

  static PartitionAccount read(ByteReader in) {
    return new PartitionAccount(
        EpochGrant.read(in), in.readVarint(), AcceptedLoss.readOptional(in));
  }

  void write(ByteWriter out) {
    grant.write(out);
    out.writeVarint(confirmed);
    AcceptedLoss.writeOptional(loss, out);
  }
}
