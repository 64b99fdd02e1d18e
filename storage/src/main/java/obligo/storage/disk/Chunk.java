package obligo.storage.disk;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * A sealed file of a partition's archive. It never changes, and is the same on every replica.
 *
 * @param first the number of its first verdict, which also names the file
 * @param end the number after its last
 */
public record Chunk(long first, long end, long bytes, long checksum) {
  public boolean isIntactIn(Path file) {
    CRC32C crc = new CRC32C();
    try (InputStream in = new CheckedInputStream(Files.newInputStream(file), crc)) {
      return in.transferTo(OutputStream.nullOutputStream()) == bytes && crc.getValue() == checksum;
    } catch (IOException e) {
      // A chunk that is missing, or lies on a bad sector, is fetched like a damaged one.
      return false;
    }
  }
}
