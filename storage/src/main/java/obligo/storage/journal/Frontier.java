package obligo.storage.journal;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Batch;
import obligo.model.Position;

/** How far a journal reaches. */
public record Frontier(Position next, boolean closed) {
  /** Of an empty journal. */
  public static Frontier before(long firstEpoch) {
    return new Frontier(new Position(firstEpoch, 0), false);
  }

  static Frontier after(Batch batch) {
    return new Frontier(batch.next(), batch.close());
  }

  /** The epoch after the last whole one. A close makes the open epoch whole, if it has events. */
  public long wholeEpochs() {
    return closed && next.offset() > 0 ? next.epoch() + 1 : next.epoch();
  }

  public static Frontier read(ByteReader in) {
    return new Frontier(new Position(in.readVarint(), in.readInt()), in.readBool());
  }

  public void write(ByteWriter out) {
    out.writeVarint(next.epoch());
    out.writeVarint(next.offset());
    out.writeBool(closed);
  }
}
