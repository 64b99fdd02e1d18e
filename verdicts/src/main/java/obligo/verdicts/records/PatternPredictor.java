package obligo.verdicts.records;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.verdicts.triggers.RulePrior;

/**
 * Predicts which {@linkplain RulePrior kinds} of instance a record decides, for each pattern of
 * open ones: the same as last time. A few misses in a row replace the prediction.
 */
final class PatternPredictor {
  private static final int MOST_TRUST = 3;

  /** A bit for each kind. */
  private final char[] kinds;

  private final byte[] trust;

  PatternPredictor(int patterns) {
    kinds = new char[patterns];
    trust = new byte[patterns];
  }

  int decidedKinds(int pattern) {
    return kinds[pattern];
  }

  void kept(int pattern) {
    trust[pattern] = (byte) Math.min(trust[pattern] + 1, MOST_TRUST);
  }

  void broken(int pattern, int decidedKinds) {
    if (trust[pattern] == 0) {
      kinds[pattern] = (char) decidedKinds;
    } else {
      trust[pattern]--;
    }
  }

  void save(ByteWriter out) {
    for (int pattern = 0; pattern < kinds.length; pattern++) {
      out.writeVarint(kinds[pattern]);
      out.writeVarint(trust[pattern]);
    }
  }

  void load(ByteReader in) {
    for (int pattern = 0; pattern < kinds.length; pattern++) {
      kinds[pattern] = (char) in.readBelow(1 << RulePrior.KINDS);
      trust[pattern] = (byte) in.readBelow(MOST_TRUST + 1);
    }
  }
}
