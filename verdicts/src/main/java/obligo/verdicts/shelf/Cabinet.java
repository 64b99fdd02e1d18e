package obligo.verdicts.shelf;

import java.io.IOException;
import java.io.UncheckedIOException;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * What the shelves of one partition share: their files, and the numbering of those. A failure of
 * the disk leaves as an {@link UncheckedIOException}, after which the state machine is of no use.
 */
public final class Cabinet {
  private final ShelfFiles files;
  private final ShelfSizes sizes;
  private long next;

  public Cabinet(ShelfFiles files, ShelfSizes sizes) {
    this.files = files;
    this.sizes = sizes;
  }

  public ShelfFiles files() {
    return files;
  }

  public ShelfSizes sizes() {
    return sizes;
  }

  /** The number of the next file. */
  public long next() {
    return next;
  }

  ShelfFile write(byte[] content) {
    ShelfFile file = ShelfFile.of(next++, content);
    try {
      files.write(file, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return file;
  }

  byte[] read(ShelfFile file, int offset, int length) {
    try {
      return files.read(file, offset, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void release(ShelfFile file) {
    try {
      files.release(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Each shelf saves it, so that a snapshot with no shelf has nothing of this either. */
  void save(ByteWriter out) {
    out.writeVarint(next);
  }

  void load(ByteReader in) {
    next = in.readVarint();
  }
}
