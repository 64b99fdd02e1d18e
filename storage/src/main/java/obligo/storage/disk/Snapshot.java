package obligo.storage.disk;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import obligo.formats.ByteReader;
import obligo.formats.ByteRope;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.formats.UnreadableData;
import obligo.model.BadInput;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A machine as it was after one entry. It names its chunks and does not hold them, so the archive
 * adds only some twenty bytes for each.
 *
 * <pre>
 * file = checksum (8 bytes) header term (index + 1) count (first end bytes checksum)* length state
 * </pre>
 *
 * The checksum stays as it is in every version, so that damage is never taken for another format.
 */
public record Snapshot(TermIndex last, List<Chunk> chunks, ByteRope state) {
  /** Before the first entry. */
  public static final Snapshot NONE = new Snapshot(TermIndex.INITIAL_VALUE, List.of(), new byte[0]);

  public Snapshot(TermIndex last, List<Chunk> chunks, byte[] state) {
    this(last, chunks, ByteRope.of(state));
  }

  public boolean isNone() {
    return last.getIndex() < 0;
  }

  Snapshot withoutState() {
    return new Snapshot(last, chunks, NONE.state);
  }

  ByteRope encode() {
    ByteRope body = new ByteRope().write(this::writeHead).addWithLength(state);
    CRC32C crc = new CRC32C();
    body.update(crc);
    return new ByteRope().write(out -> out.writeLong(crc.getValue())).add(body);
  }

  private void writeHead(ByteWriter body) {
    Format.SNAPSHOT.writeHeader(body);
    TermIndexes.write(last, body);
    body.writeVarint(chunks.size());
    for (Chunk chunk : chunks) {
      body.writeVarint(chunk.first());
      body.writeVarint(chunk.end());
      body.writeVarint(chunk.bytes());
      body.writeVarint(chunk.checksum());
    }
  }

  /**
   * Empty if the bytes are damaged.
   *
   * @throws UnreadableData if they are intact, and yet no snapshot that this build can read
   */
  public static Optional<Snapshot> decode(byte[] file) {
    ByteReader in = new ByteReader(file);
    if (file.length <= Long.BYTES || in.readLong() != checksum(file, Long.BYTES)) {
      return Optional.empty();
    }
    try {
      return Optional.of(read(in));
    } catch (BadInput e) {
      throw new UnreadableData("the snapshot", e);
    }
  }

  private static Snapshot read(ByteReader in) {
    Format.SNAPSHOT.readHeader(in);
    TermIndex last = TermIndexes.read(in);
    List<Chunk> chunks = new ArrayList<>();
    for (int i = in.readCount(); i > 0; i--) {
      chunks.add(new Chunk(in.readVarint(), in.readVarint(), in.readVarint(), in.readVarint()));
    }
    return new Snapshot(last, chunks, in.readRope());
  }

  private static long checksum(byte[] bytes, int from) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, bytes.length - from);
    return crc.getValue();
  }
}
