package obligo.control;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;

/**
 * How far a control log had come. Every process keeps the last that it has seen, so that a log
 * which is emptied or put back is found out, though its own three replicas agree.
 */
public record ControlPosition(long incarnation, ChainMark mark) {
  /** Where every log is until it is founded. */
  public static final ControlPosition NONE = new ControlPosition(0, ChainMark.NONE);

  public static ControlPosition read(ByteReader in) {
    Format.CONTROL_LOG.readHeader(in);
    return new ControlPosition(in.readLong(), ChainMark.read(in));
  }

  public void write(ByteWriter out) {
    Format.CONTROL_LOG.writeHeader(out);
    out.writeLong(incarnation);
    mark.write(out);
  }
}
