package obligo.storage.disk;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.LogPosition;

/**
 * The place between two chunks of an archive.
 *
 * @param offset the bytes of all the chunks before it, kept or dropped
 */
public record Boundary(LogPosition position, long offset) {
  static final Boundary START = new Boundary(LogPosition.START, 0);

  static Boundary read(ByteReader in) {
    return new Boundary(new LogPosition(in.readVarint(), in.readInt()), in.readVarint());
  }

  void write(ByteWriter out) {
    out.writeVarint(position.count());
    out.writeVarint(position.history());
    out.writeVarint(offset);
  }

  /** How many verdicts come before it. */
  public long count() {
    return position.count();
  }
}
