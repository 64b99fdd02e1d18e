package obligo.monitor.protocol;

/**
 * Codes the leading bits of digests that come in ascending order. Among n of them, the first log n
 * bits of each are nearly those of the one before, so they cost about two bits instead.
 */
final class SortedKeyCoder {
  private final MessageModel model;
  private final int context;
  private final int sharedBits;
  private long previous;
  private int previousBits;

  SortedKeyCoder(MessageModel model, int context, int count) {
    this.model = model;
    this.context = context;
    this.sharedBits = MessageModel.bitsFor(count);
  }

  /** No key can be coded in fewer bits than this. */
  int leastBits() {
    return Math.max(1, sharedBits);
  }

  /** Codes the first bits of a digest, up to 64, and returns them with zeros after. */
  long code(long digest, int bits) {
    long last = top(previous, sharedBits);
    long step = model.number(MessageModel.Field.KEY_STEP, context, top(digest, sharedBits) - last);
    model.require((last + step) >>> sharedBits == 0, "keys are out of order");
    boolean repeats =
        step == 0
            && previousBits >= bits
            && model.flag(
                MessageModel.Flag.SAME_KEY, context, top(digest, bits) == top(previous, bits));
    long head = top(previous, bits);
    if (!repeats) {
      int rest = bits - sharedBits;
      head = (rest == Long.SIZE ? 0 : (last + step) << rest) | model.raw(rest, top(digest, bits));
      previous = head << (Long.SIZE - bits);
      previousBits = bits;
    }
    return head << (Long.SIZE - bits);
  }

  private static long top(long digest, int bits) {
    return bits == 0 ? 0 : digest >>> (Long.SIZE - bits);
  }
}
