package obligo.storage.disk;

import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import obligo.formats.ByteRope;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enough of a file, in memory, to make any one of its blocks again: each block's checksum, and the
 * exclusive or of them all. Of a file with one block, that is a copy.
 */
final class Parity {
  private static final Logger LOG = LoggerFactory.getLogger(Parity.class);
  private static final int BLOCK_BYTES = 288 << 10;

  private final int length;
  private final long[] checksums;
  private final byte[] sum;

  Parity(ByteRope content) throws IOException {
    length = content.size();
    checksums = new long[Math.ceilDiv(length, BLOCK_BYTES)];
    sum = new byte[lengthOf(0)];
    content.writeTo(new Summing());
  }

  /** Takes the content in pieces of any size, so that it is never copied. */
  private final class Summing extends OutputStream {
    private final CRC32C crc = new CRC32C();
    private int written;

    @Override
    public void write(int oneByte) {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] piece, int from, int bytes) {
      for (int done = 0; done < bytes; ) {
        int inBlock = written % BLOCK_BYTES;
        int some = Math.min(bytes - done, BLOCK_BYTES - inBlock);
        if (inBlock == 0) {
          crc.reset();
        }
        crc.update(piece, from + done, some);
        checksums[written / BLOCK_BYTES] = crc.getValue();
        add(piece, from + done, sum, inBlock, some);
        written += some;
        done += some;
      }
    }
  }

  /** What the file should hold, unless several of its blocks are damaged. */
  Optional<ByteRope> mend(Path file) {
    List<byte[]> blocks = new ArrayList<>();
    byte[] rest = sum.clone();
    int damaged = -1;
    for (int number = 0; number < checksums.length; number++) {
      byte[] block = read(file, number);
      blocks.add(block);
      if (block.length > 0 && ArchiveFile.checksumOf(block) == checksums[number]) {
        add(block, 0, rest, 0, block.length);
      } else if (damaged >= 0) {
        return Optional.empty();
      } else {
        damaged = number;
      }
    }
    if (damaged >= 0) {
      blocks.set(damaged, Arrays.copyOf(rest, lengthOf(damaged)));
    }
    var whole = new ByteRope();
    blocks.forEach(whole::add);
    return Optional.of(whole);
  }

  /** Nothing, if it is missing or lies on a bad sector. */
  private byte[] read(Path file, int number) {
    byte[] block = new byte[lengthOf(number)];
    try (var in = new RandomAccessFile(file.toFile(), "r")) {
      in.seek((long) number * BLOCK_BYTES);
      in.readFully(block);
      return block;
    } catch (IOException e) {
      LOG.debug("block {} of {} cannot be read", number, file, e);
      return new byte[0];
    }
  }

  private int lengthOf(int number) {
    return Math.min(BLOCK_BYTES, length - number * BLOCK_BYTES);
  }

  private static void add(byte[] source, int from, byte[] target, int to, int bytes) {
    for (int at = 0; at < bytes; at++) {
      target[to + at] ^= source[from + at];
    }
  }
}
