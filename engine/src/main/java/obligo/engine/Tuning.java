package obligo.engine;

import obligo.language.RuleSet;

/**
 * Settings that trade bytes, memory and delay. None of them can change a verdict.
 *
 * @param epochMs how long an epoch lasts
 * @param fingerprintBits {@link #ADAPTIVE}, {@link #WHOLE_KEYS}, or a fixed length
 * @param checkpointEpochs how often a monitor usually saves a checkpoint
 */
public record Tuning(int epochMs, int fingerprintBits, int checkpointEpochs) {
  public static final int ADAPTIVE = -1;
  public static final int WHOLE_KEYS = 0;

  public static final Tuning DEFAULT = new Tuning(100, ADAPTIVE, 300);

  /** How long an epoch lasts. Rules can make that longer than the one that timers go by. */
  public static int epochMsUnder(RuleSet rules, int ofTimersMs) {
    return rules.epochMillis() > RuleSet.DEFAULT_EPOCH_MILLIS
        ? (int) Math.min(rules.epochMillis(), Integer.MAX_VALUE)
        : ofTimersMs;
  }

  /** With timers that are quick enough for epochs of this length. Quicker ones do no harm. */
  public Tuning forEpochsOf(long ms) {
    return new Tuning((int) Math.min(epochMs, ms), fingerprintBits, checkpointEpochs);
  }

  public Tuning withFingerprintBits(int bits) {
    return new Tuning(epochMs, bits, checkpointEpochs);
  }

  public Tuning withCheckpointEpochs(int epochs) {
    return new Tuning(epochMs, fingerprintBits, epochs);
  }
}
