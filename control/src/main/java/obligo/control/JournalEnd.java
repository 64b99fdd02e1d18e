package obligo.control;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * Where a node's journal has ended, which must be known after it is lost with its site.
 *
 * @param loss {@link #CLOSE}, or a number that rises each time that the journal is lost, or that
 *     number plus {@link #RESUMED}
 * @param epoch the first that it had not ended, or after a loss the first whose instances the
 *     verdict log lacked. It is in the monitors' numbering
 */
public record JournalEnd(int node, int loss, long epoch) {
  public static final int CLOSE = 0;

  /** Marks the end of a loss's gap: the epoch from which the journal's successor takes events. */
  public static final int RESUMED = 1 << 20;

  public static JournalEnd read(ByteReader in) {
    return new JournalEnd(in.readInt(), in.readInt(), in.readVarint());
  }

  public void write(ByteWriter out) {
    out.writeVarint(node);
    out.writeVarint(loss);
    out.writeVarint(epoch);
  }
}
