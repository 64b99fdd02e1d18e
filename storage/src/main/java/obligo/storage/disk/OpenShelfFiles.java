package obligo.storage.disk;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import obligo.verdicts.shelf.ShelfFile;
import obligo.verdicts.shelf.ShelfFiles;

/** A {@link ShelfFolder} as one state machine uses it. It keeps the files that it reads open. */
public final class OpenShelfFiles implements ShelfFiles, AutoCloseable {
  /** They hold over 100 million instances. */
  private static final int MOST_OPEN = 512;

  private final ShelfFolder folder;

  /** The one that was opened first comes first. */
  private final SequencedMap<ShelfFile, RandomAccessFile> open = new LinkedHashMap<>();

  private long writtenBytes;
  private boolean isClosed;

  public OpenShelfFiles(ShelfFolder folder) {
    this.folder = folder;
  }

  @Override
  public synchronized void write(ShelfFile file, byte[] content) throws IOException {
    requireOpen();
    folder.create();
    try (OutputStream out = new FileOutputStream(folder.pathOf(file).toFile())) {
      out.write(content);
    }
    writtenBytes += content.length;
  }

  public synchronized long writtenBytes() {
    return writtenBytes;
  }

  @Override
  public synchronized byte[] read(ShelfFile file, int offset, int length) throws IOException {
    requireOpen();
    RandomAccessFile in = open.get(file);
    if (in == null) {
      if (open.size() == MOST_OPEN) {
        open.pollFirstEntry().getValue().close();
      }
      in = new RandomAccessFile(folder.pathOf(file).toFile(), "r");
      open.put(file, in);
    }
    byte[] bytes = new byte[length];
    in.seek(offset);
    in.readFully(bytes);
    return bytes;
  }

  @Override
  public synchronized void release(ShelfFile file) throws IOException {
    RandomAccessFile in = open.remove(file);
    if (in != null) {
      in.close();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    while (!open.isEmpty()) {
      open.pollFirstEntry().getValue().close();
    }
  }

  /** By then the folder belongs to the replica's next life. */
  private void requireOpen() throws IOException {
    if (isClosed) {
      throw new IOException("the replica has stopped");
    }
  }
}
