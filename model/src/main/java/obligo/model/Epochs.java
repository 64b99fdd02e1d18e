package obligo.model;

/** The limits of epoch numbers, chosen so that sums of epochs and windows cannot overflow. */
public final class Epochs {
  /** The largest epoch that a ledger may name, and the largest bound of a window. */
  public static final long MAX = 1_000_000_000_000L;

  /** Later than any epoch: the end of a window that has none. */
  public static final long FOREVER = 1L << 60;

  private Epochs() {}

  /** The sum, where anything added to {@link #FOREVER} is still {@link #FOREVER}. */
  public static long plus(long epoch, long epochs) {
    return epoch >= FOREVER || epochs >= FOREVER ? FOREVER : epoch + epochs;
  }
}
