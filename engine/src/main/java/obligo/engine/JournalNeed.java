package obligo.engine;

/**
 * An owner's low watermark: it needs no earlier epoch of any journal.
 *
 * @param why what the epochs are needed for, in words for an operator
 */
public record JournalNeed(long fromEpoch, String why) {
  static final JournalNeed AT_THE_START = new JournalNeed(0, "its monitor, which is starting");
}
