package obligo.storage;

import java.io.IOException;
import java.nio.file.Path;
import obligo.storage.disk.DiskImage;
import obligo.storage.state.StoreImage;

/** The files that a {@link GroupPin} gave, laid out as a replica's folder. */
public record GroupImage(Path folder) {
  /** Throws if a start would drop any of it. It changes nothing. */
  public void verify() throws IOException {
    DiskImage.verify(folder);
    StoreImage.verify(folder);
  }
}
