package obligo.sources;

import obligo.formats.ByteReader;
import obligo.model.EpochTimes;

/**
 * The time up to which a source may have saved records and then forgotten them, since its journal
 * was lost or put back. Their ids and offsets went with them. So a late event from before that time
 * may be a repeat, which other nodes have counted already. So may one that came by arrival in an
 * outage, with no id or key, and one of a topic that has replaced another.
 */
public final class ForgottenTime {
  private static final int TAG = 9;
  private static final String KEY = "";

  final SavedMap<Long> saved =
      new SavedMap<>(TAG, (timeMs, out) -> out.writeVarint(timeMs), ByteReader::readVarint);

  public void extendTo(long timeMs) {
    if (timeMs > untilMs()) {
      saved.put(KEY, timeMs);
    }
  }

  /** The first epoch that has no such time. */
  public long beforeEpoch(EpochTimes times) {
    return untilMs() == 0 ? Long.MIN_VALUE : times.epochAt(untilMs() - 1) + 1;
  }

  private long untilMs() {
    return saved.view().getOrDefault(KEY, 0L);
  }
}
