package obligo.storage.disk;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A Bloom filter in which all the bits of a key lie in one page, so that one small read tests it.
 * Each page ends with its checksum, since a lost bit would hide a verdict.
 */
final class KeyPages {
  static final int PAGE_BYTES = 256;

  private static final int FILTER_BYTES = PAGE_BYTES - Integer.BYTES;

  /** With these, under one page in a thousand seems to have a key that it lacks. */
  private static final int KEYS_IN_A_PAGE = FILTER_BYTES / 2;

  private static final int BITS_OF_A_KEY = 10;

  /** Enough for a usual chunk of nothing but evidence. A larger one's filter errs more often. */
  private static final int MOST_PAGES = (4 << 20) / PAGE_BYTES;

  private final byte[] bytes;

  KeyPages(long keys) {
    bytes = new byte[PAGE_BYTES * (int) Math.min(MOST_PAGES, Math.ceilDiv(keys, KEYS_IN_A_PAGE))];
  }

  int pages() {
    return bytes.length / PAGE_BYTES;
  }

  /** Where a key's page begins. */
  static int offsetOf(long key, int pages) {
    return PAGE_BYTES * Math.floorMod(key, pages);
  }

  void add(long key) {
    int page = offsetOf(key, pages());
    for (int nth = 0; nth < BITS_OF_A_KEY; nth++) {
      int bit = bitOf(key, nth);
      bytes[page + bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
    }
  }

  static boolean mayHave(byte[] page, long key) {
    for (int nth = 0; nth < BITS_OF_A_KEY; nth++) {
      int bit = bitOf(key, nth);
      if ((page[bit / Byte.SIZE] & (1 << (bit % Byte.SIZE))) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int bitOf(long key, int nth) {
    return Math.floorMod(HashCommon.murmurHash3(key + nth), FILTER_BYTES * Byte.SIZE);
  }

  byte[] withChecksums() {
    for (int page = 0; page < bytes.length; page += PAGE_BYTES) {
      ByteBuffer.wrap(bytes).putInt(page + FILTER_BYTES, checksumOf(bytes, page));
    }
    return bytes;
  }

  static boolean isIntact(byte[] page) {
    return ByteBuffer.wrap(page).getInt(FILTER_BYTES) == checksumOf(page, 0);
  }

  private static int checksumOf(byte[] bytes, int page) {
    var crc = new CRC32C();
    crc.update(bytes, page, FILTER_BYTES);
    return (int) crc.getValue();
  }
}
