package obligo.planner;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * Names a query, an index or a lookup by what it means: 128 bits of the SHA-256 of its content. It
 * is the same in every process and under every rule set.
 */
public record QueryName(long high, long low) {
  public void write(ByteWriter out) {
    out.writeLong(high);
    out.writeLong(low);
  }

  public static QueryName read(ByteReader in) {
    return new QueryName(in.readLong(), in.readLong());
  }
}
