package obligo.storage.disk;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteRope;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.formats.UnreadableData;
import obligo.model.BadInput;
import obligo.verdicts.shelf.ShelfManifest;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A machine as it was after one entry. It names the files of its archive and shelves, and does not
 * hold them.
 *
 * <pre>
 * file = checksum (8 bytes) header term (index + 1) catalog length state [shelves [header leader]]
 * </pre>
 *
 * The checksum stays as it is in every version, so that damage is never taken for another format.
 *
 * @param leader who wrote the last entry, as {@link LeaderChain} knows it
 */
public record Snapshot(
    TermIndex last, Catalog catalog, ByteRope state, ShelfManifest shelf, long leader) {
  /** Before the first entry. */
  public static final Snapshot NONE =
      new Snapshot(TermIndex.INITIAL_VALUE, Catalog.EMPTY, new byte[0]);

  public Snapshot(TermIndex last, Catalog catalog, byte[] state) {
    this(last, catalog, ByteRope.of(state));
  }

  public Snapshot(TermIndex last, Catalog catalog, ByteRope state) {
    this(last, catalog, state, ShelfManifest.NONE);
  }

  public Snapshot(TermIndex last, Catalog catalog, ByteRope state, ShelfManifest shelf) {
    this(last, catalog, state, shelf, LeaderChain.UNKNOWN);
  }

  /** Ties it to the history that has this as its last entry. */
  public Snapshot endingWith(LogEntryProto entry) {
    return new Snapshot(last, catalog, state, shelf, LeaderChain.leaderOf(entry));
  }

  /** Without the verdicts before a boundary between its chunks. */
  public Snapshot notBefore(Boundary first) {
    return new Snapshot(last, catalog.notBefore(first), state, shelf, leader);
  }

  public boolean isNone() {
    return last.getIndex() < 0;
  }

  Snapshot withoutState() {
    return new Snapshot(last, catalog, NONE.state, shelf, leader);
  }

  public ByteRope encode() {
    ByteRope body = new ByteRope().write(this::writeHead).addWithLength(state);
    if (!shelf.equals(ShelfManifest.NONE) || leader != LeaderChain.UNKNOWN) {
      body.write(shelf::write);
    }
    if (leader != LeaderChain.UNKNOWN) {
      body.write(Format.SNAPSHOT_LEADER::writeHeader).write(out -> out.writeLong(leader));
    }
    CRC32C crc = new CRC32C();
    body.update(crc);
    return new ByteRope().write(out -> out.writeLong(crc.getValue())).add(body);
  }

  private void writeHead(ByteWriter body) {
    Format.SNAPSHOT.writeHeader(body);
    TermIndexes.write(last, body);
    catalog.write(body);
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

  /** Whether a file holds this snapshot, undamaged. Its state is not held in memory. */
  boolean isIntactIn(InputStream file) throws IOException {
    var head = new ByteWriter();
    writeHead(head);
    byte[] checksum = file.readNBytes(Long.BYTES);
    var body = new CheckedInputStream(file, new CRC32C());
    return Arrays.equals(body.readNBytes(head.size()), head.toByteArray())
        && body.transferTo(OutputStream.nullOutputStream()) > 0
        && new ByteReader(checksum).readLong() == body.getChecksum().getValue();
  }

  private static Snapshot read(ByteReader in) {
    Format.SNAPSHOT.readHeader(in);
    return new Snapshot(
        TermIndexes.read(in),
        Catalog.read(in),
        in.readRope(),
        in.hasMore() ? ShelfManifest.read(in) : ShelfManifest.NONE,
        in.hasMore() ? readLeader(in) : LeaderChain.UNKNOWN);
  }

  private static long readLeader(ByteReader in) {
    Format.SNAPSHOT_LEADER.readHeader(in);
    return in.readLong();
  }

  private static long checksum(byte[] bytes, int from) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, bytes.length - from);
    return crc.getValue();
  }
}
