package obligo.verdicts.shelf;

import java.util.zip.CRC32C;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * Names a file of shelved instances. It never changes, and is the same on every replica.
 *
 * @param number how many such files its partition had written before it
 */
public record ShelfFile(long number, int bytes, long checksum) {
  public static ShelfFile of(long number, byte[] content) {
    var crc = new CRC32C();
    crc.update(content);
    return new ShelfFile(number, content.length, crc.getValue());
  }

  public static ShelfFile read(ByteReader in) {
    return new ShelfFile(in.readVarint(), in.readInt(), in.readVarint());
  }

  public void write(ByteWriter out) {
    out.writeVarint(number);
    out.writeVarint(bytes);
    out.writeVarint(checksum);
  }

  public boolean hasContent(byte[] content) {
    return equals(of(number, content));
  }
}
