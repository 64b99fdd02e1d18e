package obligo.storage;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * From which epoch on a journal holds the fields that were added to events. Before that its leader
 * may have taken them for payload.
 *
 * @param digest of those fields, or 0 for none
 */
public record KnownFields(long digest, long fromEpoch) {
  public static final KnownFields NONE = new KnownFields(0, 0);

  public static KnownFields read(ByteReader in) {
    return new KnownFields(in.readVarint(), in.readVarint());
  }

  public void write(ByteWriter out) {
    out.writeVarint(digest);
    out.writeVarint(fromEpoch);
  }
}
