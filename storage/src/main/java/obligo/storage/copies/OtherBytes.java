package obligo.storage.copies;

import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import obligo.model.BadInput;

/**
 * Codes what is not events. A short stretch is mostly the head of a command, and is told by how it
 * differs from the last of its length. A long one, such as the store's rows, is deflated.
 */
final class OtherBytes {
  private static final int LEAST_DEFLATED = 256;
  private static final int LONGEST_COMPARED = 64;
  private static final int SLOTS = 16;
  private static final int MOST_RESTED = 16;
  private static final byte[] NOTHING = {};

  private final Coder.Numbers lengths = new Coder.Numbers(6);
  private final byte[] lasts = new byte[SLOTS * LONGEST_COMPARED];
  private final short[] odds = new short[2 * SLOTS * LONGEST_COMPARED];

  /** After a stretch that did not shrink, so many of its size are not tried. */
  private final int[] rests = new int[Integer.SIZE];

  void code(Coder coder, EntryBytes entry, int givenLength) {
    int length = 1 + coder.below(lengths, entry.bytes.length - entry.at, givenLength - 1);
    int from = entry.step(length);
    if (length < LEAST_DEFLATED) {
      codeShort(coder, entry.bytes, from, length);
    } else if (coder.reads) {
      inflate(coder.bytes(NOTHING), entry.bytes, from, length);
    } else {
      var _ = coder.bytes(deflate(entry.bytes, from, length));
    }
  }

  private void codeShort(Coder coder, byte[] bytes, int from, int length) {
    for (int i = 0; i < length; i++) {
      int place = length % SLOTS * LONGEST_COMPARED + i;
      byte value = bytes[from + i];
      if (i >= LONGEST_COMPARED) {
        bytes[from + i] = (byte) coder.plain(value, Byte.SIZE);
        continue;
      } else if (coder.flag(odds, 2 * place, value != lasts[place])) {
        boolean isNext = coder.flag(odds, 2 * place + 1, value == (byte) (lasts[place] + 1));
        lasts[place] = (byte) (isNext ? lasts[place] + 1 : coder.plain(value, Byte.SIZE));
      }
      bytes[from + i] = lasts[place];
    }
  }

  /** Gives the bytes as they are unless they shrink. */
  private byte[] deflate(byte[] bytes, int from, int length) {
    int size = Integer.numberOfLeadingZeros(length);
    if (rests[size] > 0) {
      rests[size]--;
    } else {
      try (var deflater = new Deflater(Deflater.BEST_SPEED, true)) {
        deflater.setInput(bytes, from, length);
        deflater.finish();
        byte[] deflated = new byte[length - length / 16];
        int deflatedLength = deflater.deflate(deflated);
        if (deflater.finished()) {
          return Arrays.copyOf(deflated, deflatedLength);
        }
      }
      rests[size] = MOST_RESTED;
    }
    return Arrays.copyOfRange(bytes, from, from + length);
  }

  private static void inflate(byte[] deflated, byte[] bytes, int from, int length) {
    if (deflated.length == length) {
      System.arraycopy(deflated, 0, bytes, from, length);
      return;
    }
    try (var inflater = new Inflater(true)) {
      inflater.setInput(deflated);
      if (inflater.inflate(bytes, from, length) != length) {
        throw new BadInput("a packed entry is shorter than it says");
      }
    } catch (DataFormatException e) {
      throw new BadInput("a packed entry is damaged: " + e.getMessage());
    }
  }
}
