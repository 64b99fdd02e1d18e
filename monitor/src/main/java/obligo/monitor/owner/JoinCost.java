package obligo.monitor.owner;

import obligo.monitor.plan.Template;

/**
 * What one owner's obligations of one join cost as atoms, estimated from counts. A reader is the
 * instances of one triggering event; readers that share an obligation share its cost.
 */
final class JoinCost {
  // About what each takes of a message, in bytes.
  private static final double OBLIGATION = 4.5;
  private static final double MATCH = 0.4;
  private static final double FIELD_OF_A_MATCH = 1.3;

  private static final int LEAST_READERS = 16;

  /** The counts are halved whenever they reach this many readers, so that they follow a change. */
  private static final int MOST_READERS = 1024;

  /** About twice as many keys as a session remembers values. */
  private static final int RECENT_KEYS = 256;

  private static final double SMOOTHING = 1.0 / 16;

  private final byte[] recentKeys = new byte[RECENT_KEYS];
  private double newKeyShare = 1;
  private double bytes;
  private int readers;

  void countReader(long keyDigest, boolean sharesAnObligation) {
    int place = (int) keyDigest & (RECENT_KEYS - 1);
    byte tag = (byte) (keyDigest >> Integer.SIZE);
    newKeyShare += SMOOTHING * ((recentKeys[place] == tag ? 0 : 1) - newKeyShare);
    recentKeys[place] = tag;
    bytes += sharesAnObligation ? 0 : OBLIGATION;
    if (++readers == MOST_READERS) {
      readers /= 2;
      bytes /= 2;
    }
  }

  void countMatches(Template template, int matches) {
    bytes += matches * (MATCH + (template.rowWidth() > 0 ? FIELD_OF_A_MATCH : 0));
  }

  boolean isMeasured() {
    return readers >= LEAST_READERS;
  }

  double bytesAReader() {
    return bytes / Math.max(1, readers);
  }

  /** The share of its readers whose keys it had not lately seen. */
  double newKeyShare() {
    return newKeyShare;
  }
}
