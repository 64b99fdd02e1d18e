package obligo.verdicts.shelf;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The files of a partition that has no disk, as in a backtest. */
public final class HeapShelfFiles implements ShelfFiles {
  private final Map<ShelfFile, byte[]> contents = new HashMap<>();

  @Override
  public void write(ShelfFile file, byte[] content) {
    contents.put(file, content);
  }

  @Override
  public byte[] read(ShelfFile file, int offset, int length) throws IOException {
    byte[] content = contents.get(file);
    if (content == null) {
      throw new IOException("there is no " + file);
    }
    return Arrays.copyOfRange(content, offset, offset + length);
  }

  @Override
  public void release(ShelfFile file) {
    contents.remove(file);
  }
}
