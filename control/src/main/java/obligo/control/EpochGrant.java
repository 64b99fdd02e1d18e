package obligo.control;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;

/**
 * The control log's word to one partition that no version of the rules after {@code version} is
 * needed before the epoch {@code limit}.
 *
 * @param mark of the record that made it
 * @param follows the mark of the partition's grant before, which it was known to hold by then
 */
public record EpochGrant(
    ChainMark mark, ChainMark follows, int version, long versionId, long limit) {
  static final EpochGrant NONE = new EpochGrant(ChainMark.NONE, ChainMark.NONE, 1, 0, 0);

  EpochGrant withLimit(long lower) {
    return new EpochGrant(mark, follows, version, versionId, lower);
  }

  static EpochGrant read(ByteReader in) {
    return new EpochGrant(
        ChainMark.read(in),
        ChainMark.read(in),
        in.readInt(),
        in.readLong(),
        in.readAtMost(Epochs.FOREVER));
  }

  void write(ByteWriter out) {
    mark.write(out);
    follows.write(out);
    out.writeVarint(version);
    out.writeLong(versionId);
    out.writeVarint(limit);
  }
}
