package obligo.storage.disk;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a command into entries, and joins them again. A command whose leader fell before its last
 * piece is dropped, so each is applied whole or not at all.
 *
 * <pre>
 * entry = header (FIRST | LAST) data
 * </pre>
 */
public final class Pieces {
  public static final int PIECE_BYTES = 256 << 10;

  /** Ratis keeps a write buffer of this size, which is why longer commands are cut. */
  public static final int ENTRY_BYTES = PIECE_BYTES + 1024;

  private static final int FIRST = 1;
  private static final int LAST = 2;
  private static final int MAX_HEAD_BYTES = 16;

  /** The entries that hold one command. */
  public record Span(long term, long first, long last) {}

  public record Command(Span span, byte[] bytes) {}

  private ByteString joined = ByteString.EMPTY;
  private long first;

  public static List<ByteString> cut(byte[] command) {
    List<ByteString> pieces = new ArrayList<>();
    for (int at = 0; at == 0 || at < command.length; at += PIECE_BYTES) {
      int length = Math.min(PIECE_BYTES, command.length - at);
      int marks = (at == 0 ? FIRST : 0) | (at + length == command.length ? LAST : 0);
      ByteWriter head = new ByteWriter(MAX_HEAD_BYTES);
      Format.RAFT_LOG.writeHeader(head);
      head.writeByte(marks);
      pieces.add(
          ByteString.copyFrom(head.toByteArray()).concat(ByteString.copyFrom(command, at, length)));
    }
    return pieces;
  }

  /** Reads up to an entry's data, and says whether that begins a command. */
  public static boolean readIsFirst(ByteReader entry) {
    return (readMarks(entry) & FIRST) != 0;
  }

  private static int readMarks(ByteReader entry) {
    Format.RAFT_LOG.readHeader(entry);
    return entry.readByte();
  }

  /** Takes the next entry, and gives the command if that completes one. */
  public @Nullable Command join(LogEntryProto entry) {
    if (!entry.hasStateMachineLogEntry()) {
      // Ratis begins each term with an entry of its own.
      return null;
    }
    ByteString piece = entry.getStateMachineLogEntry().getLogData();
    ByteReader head =
        new ByteReader(piece.substring(0, Math.min(MAX_HEAD_BYTES, piece.size())).toByteArray());
    int marks = readMarks(head);
    if ((marks & FIRST) != 0) {
      joined = ByteString.EMPTY;
      first = entry.getIndex();
    }
    joined = joined.concat(piece.substring(head.position()));
    if ((marks & LAST) == 0) {
      return null;
    }
    byte[] bytes = joined.toByteArray();
    joined = ByteString.EMPTY;
    return new Command(new Span(entry.getTerm(), first, entry.getIndex()), bytes);
  }
}
