package obligo.storage;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * What a journal remembers of having gone on after all its disks were lost. It is kept in the
 * journal, so every later leader has it, and the next loss takes it away.
 *
 * @param rankOffset added to a leader's term, it gives a rank above those of the lost leaders
 * @param acceptedBefore an operator has accepted the loss of the epochs before this one
 */
public record Recovery(long rankOffset, long acceptedBefore) {
  public static final Recovery NONE = new Recovery(0, 0);

  /** Neither number ever goes down. */
  public Recovery with(Recovery more) {
    return new Recovery(
        Math.max(rankOffset, more.rankOffset), Math.max(acceptedBefore, more.acceptedBefore));
  }

  public static Recovery read(ByteReader in) {
    return new Recovery(in.readVarint(), in.readVarint());
  }

  public void write(ByteWriter out) {
    out.writeVarint(rankOffset);
    out.writeVarint(acceptedBefore);
  }
}
