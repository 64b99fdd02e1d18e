package obligo.verdicts.shelf;

import java.io.IOException;

/**
 * Where a replica keeps the files of its shelves. A file need not be durable until a snapshot names
 * it, since the log can make it again.
 */
public interface ShelfFiles {
  void write(ShelfFile file, byte[] content) throws IOException;

  byte[] read(ShelfFile file, int offset, int length) throws IOException;

  /** The state machine will not read it again, though an earlier snapshot may name it. */
  void release(ShelfFile file) throws IOException;
}
