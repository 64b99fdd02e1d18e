package obligo.storage.disk;

import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A machine as it was after one entry. It names its chunks and does not hold them, so its cost does
 * not grow with the archive.
 *
 * <pre>
 * file = checksum (8 bytes) term (index + 1) count (first end bytes checksum)* length state
 * </pre>
 */
public record Snapshot(TermIndex last, List<Chunk> chunks, byte[] state) {
  /** Before the first entry. */
  public static final Snapshot NONE = new Snapshot(TermIndex.INITIAL_VALUE, List.of(), new byte[0]);

  public boolean isNone() {
    return last.getIndex() < 0;
  }

  Snapshot withoutState() {
    return new Snapshot(last, chunks, NONE.state);
  }

  byte[] encode() {
    ByteWriter body = new ByteWriter(state.length + 256);
    TermIndexes.write(last, body);
    body.writeVarint(chunks.size());
    for (Chunk chunk : chunks) {
      body.writeVarint(chunk.first());
      body.writeVarint(chunk.end());
      body.writeVarint(chunk.bytes());
      body.writeVarint(chunk.checksum());
    }
    body.writeBytes(state);
    ByteWriter file = new ByteWriter(body.size() + Long.BYTES);
    file.writeLong(checksum(body.toByteArray(), 0));
    file.writeRaw(body);
    return file.toByteArray();
  }

  /** Throws {@link obligo.model.BadInput} if the bytes are damaged. */
  public static Snapshot decode(byte[] file) {
    ByteReader in = new ByteReader(file);
    if (in.readLong() != checksum(file, Long.BYTES)) {
      throw in.bad("the snapshot does not match its checksum");
    }
    TermIndex last = TermIndexes.read(in);
    List<Chunk> chunks = new ArrayList<>();
    for (int i = in.readCount(); i > 0; i--) {
      chunks.add(new Chunk(in.readVarint(), in.readVarint(), in.readVarint(), in.readVarint()));
    }
    return new Snapshot(last, chunks, in.readBytes());
  }

  private static long checksum(byte[] bytes, int from) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, bytes.length - from);
    return crc.getValue();
  }
}
