package obligo.control;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * What a hub tells the control log, at least once in each {@link #EVERY_MS}. The answer waits for
 * up to as long until there is news, so the control log can reach every hub at once and never calls
 * one.
 *
 * @param wanted the limit that the partition should have
 * @param isFirst whether the hub is starting. It then wants terms even if nothing is new, and gets
 *     them only once its commands are confirmed in the log
 * @param offered a version from before the cluster had a control log, which that has asked for
 * @param lineage the partition's, if it has halted or the control log's last answer was a refusal
 */
public record PartitionReport(
    int partition,
    PartitionStanding standing,
    long wanted,
    boolean isFirst,
    @Nullable RuleVersion offered,
    Lineage lineage) {
  public static final int EVERY_MS = 1_000;

  /** Throws {@link obligo.model.BadInput} if the bytes are no report. */
  public static PartitionReport parse(byte[] bytes) {
    var in = new ByteReader(bytes);
    var report =
        new PartitionReport(
            in.readInt(),
            PartitionStanding.read(in),
            in.readAtMost(Epochs.FOREVER),
            in.readBool(),
            RuleVersion.readOptional(in),
            Lineage.read(in));
    in.expectEnd();
    return report;
  }

  public byte[] toBytes() {
    var out = new ByteWriter();
    out.writeVarint(partition);
    standing.write(out);
    out.writeVarint(wanted);
    out.writeBool(isFirst);
    RuleVersion.writeOptional(offered, out);
    lineage.write(out);
    return out.toByteArray();
  }
}
