package obligo.formats;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.model.Batch;

/**
 * The binary form of a {@linkplain Batch.Marks#bookmark bookmark}.
 *
 * <pre>
 * checkpoint = header bookmark       a node's, in the verdict log
 * bookmark   = count number*         all varints
 * </pre>
 */
public final class BookmarkBytes {
  private BookmarkBytes() {}

  public static byte[] toCheckpoint(List<Long> bookmark) {
    var out = new ByteWriter();
    Format.BOOKMARK.writeHeader(out);
    write(bookmark, out);
    return out.toByteArray();
  }

  /** Empty if the node has logged none. */
  public static List<Long> inCheckpoint(Optional<byte[]> checkpoint) {
    return checkpoint
        .filter(Format.BOOKMARK::isFormatOf)
        .map(bytes -> read(Format.BOOKMARK.open(bytes)))
        .orElse(List.of());
  }

  static void write(List<Long> bookmark, ByteWriter out) {
    out.writeVarint(bookmark.size());
    bookmark.forEach(out::writeVarint);
  }

  static List<Long> read(ByteReader in) {
    return Stream.generate(in::readVarint).limit(in.readCount()).toList();
  }
}
