package obligo.control;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * A process that an operator has declared gone for good, with its site. Its successor on a new
 * machine has a later generation.
 */
public record LostProcess(String name, int generation) {
  public static LostProcess read(ByteReader in) {
    return new LostProcess(in.readText(), in.readInt());
  }

  public void write(ByteWriter out) {
    out.writeText(name);
    out.writeVarint(generation);
  }
}
