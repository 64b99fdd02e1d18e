package obligo.sources.records;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.BiFunction;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON in which a line that is not JSON is only a bad record. No parser can go on after one,
 * and a line that is cut short swallows the next. So the text is cut before each line that begins
 * with a brace, and each piece gets its own parser.
 */
final class LineByLine implements RecordReader {
  private static final int MOST_BYTES_OF_A_PIECE = 16 << 20;

  private final RecordMaker maker;
  private final InputStream text;
  private final BiFunction<byte[], Long, RecordReader> readerAfterLines;
  private final byte[] buffer = new byte[8 << 10];
  private int from;
  private int end;
  private long lines;
  private long line;
  private @Nullable RecordReader piece;

  LineByLine(
      RecordMaker maker,
      InputStream text,
      BiFunction<byte[], Long, RecordReader> readerAfterLines) {
    this.maker = maker;
    this.text = text;
    this.readerAfterLines = readerAfterLines;
  }

  @Override
  public @Nullable SourceRecord next() {
    while (piece != null || beginPiece()) {
      RecordReader reader = Objects.requireNonNull(piece);
      SourceRecord record;
      try {
        record = reader.next();
      } catch (BadInput notJson) {
        line = reader.line();
        endPiece(reader);
        return maker.badOrThrow(notJson, "", null, null, 0);
      }
      if (record != null) {
        line = reader.line();
        return record;
      }
      endPiece(reader);
    }
    return null;
  }

  private void endPiece(RecordReader reader) {
    reader.close();
    piece = null;
  }

  /** Returns false at the end of the text. */
  private boolean beginPiece() {
    long linesBefore = lines;
    var bytes = new ByteArrayOutputStream(256);
    boolean isAtALine = false;
    while (fill() && !(isAtALine && buffer[from] == '{')) {
      int to = from;
      do {
        isAtALine = buffer[to++] == '\n';
      } while (to < end && !isAtALine);
      lines += isAtALine ? 1 : 0;
      bytes.write(buffer, from, to - from);
      from = to;
      if (bytes.size() > MOST_BYTES_OF_A_PIECE) {
        throw new BadInput(
            "line %d: over %d MiB follow with no line that begins a record"
                .formatted(linesBefore + 1, MOST_BYTES_OF_A_PIECE >> 20));
      }
    }
    piece = bytes.size() == 0 ? null : readerAfterLines.apply(bytes.toByteArray(), linesBefore);
    return piece != null;
  }

  private boolean fill() {
    try {
      if (from == end) {
        from = 0;
        end = Math.max(0, text.read(buffer));
      }
      return from < end;
    } catch (IOException e) {
      throw new BadInput("after line %d: cannot be read: %s".formatted(lines, e.getMessage()), e);
    }
  }

  @Override
  public long line() {
    return line;
  }

  @Override
  public void close() {
    if (piece != null) {
      endPiece(piece);
    }
    try {
      text.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
