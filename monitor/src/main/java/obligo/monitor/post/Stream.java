package obligo.monitor.post;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;

/**
 * The letters between one incarnation of each of two participants, cut into numbered pieces. A
 * piece is acknowledged only once it has been read, so a slow reader holds the writer back.
 */
final class Stream {
  static final int WINDOW_PIECES = 32;
  private static final int PIECE_BYTES = 1 << 16;
  private static final int MAX_LETTER_BYTES = 1 << 28;

  record Piece(long number, boolean endsLetter, byte[] bytes) {}

  private final Deque<Piece> unacknowledged = new ArrayDeque<>(2);
  private long written;
  private long sent;

  private final Map<Long, Piece> unread = new HashMap<>(2);
  private final ByteArrayOutputStream letter = new ByteArrayOutputStream(0);
  private long read;
  private @Nullable String spoiledBecause;

  boolean hasRoom() {
    return unacknowledged.size() < WINDOW_PIECES;
  }

  int unacknowledged() {
    return unacknowledged.size();
  }

  long sent() {
    return sent;
  }

  boolean hasUnsent() {
    return sent < Math.min(written, acknowledged() + WINDOW_PIECES);
  }

  void write(byte[] whole) {
    for (int from = 0; from < whole.length; from += PIECE_BYTES) {
      int to = Math.min(whole.length, from + PIECE_BYTES);
      byte[] bytes = to - from == whole.length ? whole : Arrays.copyOfRange(whole, from, to);
      unacknowledged.add(new Piece(written++, to == whole.length, bytes));
    }
  }

  /**
   * Hands out what the window allows and has not been sent, but no more than {@code most} pieces.
   */
  List<Piece> send(int most) {
    List<Piece> out = new ArrayList<>(1);
    long limit = Math.min(acknowledged() + WINDOW_PIECES, sent + most);
    for (Piece piece : unacknowledged) {
      if (piece.number >= sent && piece.number < limit) {
        out.add(piece);
        sent++;
      }
    }
    return out;
  }

  /** Takes all that is not acknowledged as lost. */
  void rewind() {
    sent = acknowledged();
  }

  /** True if this is news. */
  boolean acknowledge(long count) {
    if (count <= acknowledged() || count > written) {
      return false;
    }
    while (acknowledged() < count) {
      unacknowledged.remove();
    }
    sent = Math.max(sent, count);
    return true;
  }

  long read() {
    return read;
  }

  /** False if the piece has come before. */
  boolean accept(Piece piece) {
    return piece.number >= read
        && piece.number < read + WINDOW_PIECES
        && piece.bytes.length <= PIECE_BYTES
        && unread.putIfAbsent(piece.number, piece) == null;
  }

  /** Offers whole letters in order, until the reader declines one. */
  void deliver(Predicate<byte[]> reader) {
    if (spoiledBecause == null) {
      try {
        deliverInOrder(reader);
      } catch (BadInput malformed) {
        // Half of it may have been taken, so to read it again could prove what is not so.
        // It is never acknowledged, and its sender shows as behind until it restarts.
        spoiledBecause = String.valueOf(malformed.getMessage());
      }
    }
  }

  Optional<String> spoiledBecause() {
    return Optional.ofNullable(spoiledBecause);
  }

  private void deliverInOrder(Predicate<byte[]> reader) {
    for (Piece piece = unread.get(read); piece != null; piece = unread.get(read)) {
      if (!piece.endsLetter) {
        if (letter.size() > MAX_LETTER_BYTES) {
          throw new BadInput("A peer sent a letter without end");
        }
        letter.writeBytes(piece.bytes);
      } else if (reader.test(joined(piece.bytes))) {
        letter.reset();
      } else {
        return;
      }
      unread.remove(read++);
    }
  }

  private byte[] joined(byte[] last) {
    if (letter.size() == 0) {
      return last;
    }
    byte[] whole = Arrays.copyOf(letter.toByteArray(), letter.size() + last.length);
    System.arraycopy(last, 0, whole, letter.size(), last.length);
    return whole;
  }

  private long acknowledged() {
    return written - unacknowledged.size();
  }
}
