package obligo.control;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;

/**
 * What a partition of the verdict log has committed, as far as it concerns the control log.
 *
 * @param commands how many it has applied, leaving out mere questions
 * @param version its newest of the rules
 * @param grant the mark of the last {@link EpochGrant} that it has taken
 * @param limit the first epoch that it will not log under that grant
 * @param expectsChange whether it has heard of a change of rules since it took that grant
 * @param furthest the first epoch that none of its owners has logged
 * @param hasHalted whether it has found that it has lost commands
 * @param cut that of its last {@link AcceptedLoss}, or 0. The control log may lose it
 */
public record PartitionStanding(
    long commands,
    int version,
    ChainMark grant,
    long limit,
    boolean expectsChange,
    long furthest,
    boolean hasHalted,
    long cut) {
  public static PartitionStanding read(ByteReader in) {
    return new PartitionStanding(
        in.readAtMost(Long.MAX_VALUE),
        in.readInt(),
        ChainMark.read(in),
        in.readAtMost(Epochs.FOREVER),
        in.readBool(),
        in.readAtMost(Epochs.FOREVER),
        in.readBool(),
        in.readAtMost(Epochs.FOREVER));
  }

  public void write(ByteWriter out) {
    out.writeVarint(commands);
    out.writeVarint(version);
    grant.write(out);
    out.writeVarint(limit);
    out.writeBool(expectsChange);
    out.writeVarint(furthest);
    out.writeBool(hasHalted);
    out.writeVarint(cut);
  }
}
