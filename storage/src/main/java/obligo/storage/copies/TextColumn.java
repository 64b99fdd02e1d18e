package obligo.storage.copies;

import java.util.Arrays;

/**
 * Codes the texts of one column. A text is a stem, which may be a recent one, and perhaps six
 * digits that step from those that the stem last had.
 */
final class TextColumn {
  private static final int STEMS = 1 << 11;
  private static final int LONGEST_KEPT = 48;
  private static final int TAIL = 6;
  private static final int TAIL_LIMIT = 1_000_000;

  private final Coder.Numbers numbers = new Coder.Numbers(8);
  private final Coder.Numbers steps = new Coder.Numbers(2);
  private final Spelling spelling = new Spelling();
  private byte[][] stems = new byte[8][];
  private int[] tails = new int[8];
  private short[] byHash = {};
  private long added;

  /** Whether the stem of the text between these places is a recent one. */
  boolean knows(byte[] entry, int from, int to) {
    return numberOf(entry, from + 1, hasTail(entry, from + 1, to) ? to - TAIL : to) >= 0;
  }

  /** It takes two of the odds, from {@code place} on. Only a leader knows the text's end. */
  void code(Coder coder, short[] odds, int place, EntryBytes entry, int end) {
    byte[] bytes = entry.bytes;
    int from = entry.at + EntryBytes.varintBytes(entry.peekVarint());
    boolean hasTail = coder.flag(odds, place, !coder.reads && hasTail(bytes, from, end));
    int stemEnd = hasTail ? end - TAIL : end;
    int number = coder.reads ? 0 : numberOf(bytes, from, stemEnd);
    byte[] stem;
    if (coder.flag(odds, place + 1, number >= 0)) {
      number = coder.below(numbers, (int) Math.min(STEMS, added), number);
      stem = stems[number];
    } else {
      stem = spelling.code(coder, coder.reads ? bytes : Arrays.copyOfRange(bytes, from, stemEnd));
      number = stem.length <= LONGEST_KEPT ? add(stem, !coder.reads) : -1;
    }
    int characters = hasTail ? TAIL : 0;
    for (byte each : stem) {
      characters += ~each >>> 31;
    }
    entry.putVarint(characters);
    entry.put(stem, 0, stem.length);
    if (hasTail) {
      codeTail(coder, entry, number);
    }
  }

  private void codeTail(Coder coder, EntryBytes entry, int stem) {
    int from = entry.step(TAIL);
    long tail = 0;
    for (int i = from; !coder.reads && i < entry.at; i++) {
      tail = 10 * tail + entry.bytes[i] - '0';
    }
    int last = stem < 0 ? 0 : tails[stem];
    tail = last + coder.signed(steps, tail - last);
    coder.require(tail >= 0 && tail < TAIL_LIMIT);
    if (stem >= 0) {
      tails[stem] = (int) tail;
    }
    for (int i = entry.at - 1, rest = (int) tail; coder.reads && i >= from; i--, rest /= 10) {
      entry.bytes[i] = (byte) ('0' + rest % 10);
    }
  }

  private static boolean hasTail(byte[] bytes, int from, int to) {
    boolean isDigits = to - from >= TAIL;
    for (int i = to - TAIL; isDigits && i < to; i++) {
      isDigits = bytes[i] >= '0' && bytes[i] <= '9';
    }
    return isDigits;
  }

  private int numberOf(byte[] bytes, int from, int to) {
    if (added == 0 || to - from > LONGEST_KEPT) {
      return -1;
    }
    int number = byHash[slotOf(bytes, from, to)];
    byte[] stem = stems[number];
    return stem.length == to - from && EntryBytes.same(stem, 0, bytes, from, stem.length)
        ? number
        : -1;
  }

  private int add(byte[] stem, boolean isSought) {
    int number = (int) added++ & (STEMS - 1);
    if (number == stems.length) {
      stems = Arrays.copyOf(stems, 2 * number);
      tails = Arrays.copyOf(tails, 2 * number);
    }
    stems[number] = stem;
    if (isSought) {
      byHash = byHash.length == 0 ? new short[4 * STEMS] : byHash;
      byHash[slotOf(stem, 0, stem.length)] = (short) number;
    }
    return number;
  }

  private static int slotOf(byte[] bytes, int from, int to) {
    return (int) EntryBytes.hash(bytes, from, to) & (4 * STEMS - 1);
  }
}
