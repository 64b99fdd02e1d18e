package obligo.sources.writers;

import java.util.Optional;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.SavedMap;
import obligo.sources.SourceReport;
import obligo.sources.settings.Source;

/**
 * The time that a source's writers have provably reached, for a source that takes their silence for
 * idleness. It is the latest time that one of them has stated, plus the time that has been measured
 * since. All the nodes' clocks may be wrong alike, so a leap of them adds nothing, and nor does an
 * outage that no running process has timed. It is kept as a lag behind the nodes' clock.
 *
 * <p>Until a writer has stated a time, there is only the nodes' clock to start from.
 *
 * <p>A machine's monotonic clock times an outage of its processes. So each leader saves how far the
 * writers' time was ahead of that clock, for any later one on the same boot of that machine.
 *
 * <pre>
 * clock  = twice the lag, plus 1 if a writer has stated a time
 * anchor = the writers' time less the monotonic clock, zigzag
 * </pre>
 */
public final class WritersClock {
  /** NTP slews a clock by at most one part in 2,000, and two clocks may be slewed apart. */
  private static final long MS_TO_DRIFT_BY_ONE = 1000;

  private static final int TAG = 8;
  private static final int MOST_BOOTS = 8;
  private static final long STEP_OF_AN_ANCHOR_MS = 100;

  /** By boot, since a writer last stated a time. */
  public final SavedMap<Long> anchors =
      new SavedMap<>(TAG, (ms, out) -> out.writeZigzag(ms), ByteReader::readZigzag);

  private final boolean isOfATopic;
  private String boot = "";
  private long lagMs;
  private boolean isStated;
  private long driftsFromMs;

  public WritersClock(Source source) {
    isOfATopic = source.isOfATopic();
  }

  /** How far the nodes' clock may be ahead of the writers'. */
  public long lagMs() {
    return lagMs;
  }

  /** A leader begins. {@code untimedMs} is the part of the outage that only the clock shows. */
  public void begin(long untimedMs, long nowMs) {
    lagMs += isStated ? Math.max(0, untimedMs) : 0;
    driftsFromMs = nowMs;
  }

  /** The nodes' clock is so far ahead of the monotonic one, which has run since that boot. */
  public void measuredBy(String itsBoot, long offsetMs) {
    if (!isStated) {
      return;
    }
    Long anchorMs = anchors.view().get(itsBoot);
    if (boot.isEmpty() && anchorMs != null) {
      lagMs = Math.clamp(offsetMs - anchorMs, 0, lagMs);
    }
    boot = itsBoot;
    long foundMs = offsetMs - lagMs;
    if (anchorMs == null || foundMs < anchorMs || foundMs > anchorMs + 2 * STEP_OF_AN_ANCHOR_MS) {
      anchors.put(boot, foundMs - STEP_OF_AN_ANCHOR_MS);
    }
    if (anchors.view().size() > MOST_BOOTS) {
      forgetOtherBoots();
    }
  }

  private void forgetOtherBoots() {
    anchors.view().keySet().stream()
        .filter(it -> !it.equals(boot))
        .toList()
        .forEach(anchors::remove);
  }

  /** The nodes' clock has been set forward, or back if this is negative. */
  public void leapt(long ms) {
    lagMs = Math.max(0, lagMs + ms);
    driftsFromMs += ms;
  }

  /**
   * A time that is older than drift can explain was only delayed. So was any in a topic's backlog.
   */
  public void stated(long timeMs, long nowMs) {
    long ageMs = Math.max(0, nowMs - timeMs);
    long driftMs = (nowMs - driftsFromMs) / MS_TO_DRIFT_BY_ONE;
    if (ageMs <= lagMs + driftMs || !(isStated || isOfATopic)) {
      lagMs = ageMs;
      driftsFromMs = nowMs;
    }
    isStated = true;
    forgetOtherBoots();
  }

  /** What to tell an operator, if the lag is more than a lateness. */
  public Optional<String> aboutLag(long latenessMs) {
    if (lagMs <= Math.max(SourceReport.MOST_LEAD_OF_A_CLOCK_MS, latenessMs)) {
      return Optional.empty();
    }
    return Optional.of(
        "its writers' times are %d s behind the nodes' clocks, which may be wrong, so it seals that much later. If the clocks are right, %s"
            .formatted(
                lagMs / 1000,
                isOfATopic
                    ? "write a record of any type with the present time"
                    : "post an empty body with ?until= and the present time"));
  }

  /** An operator has given up all events until the nodes' present time. */
  public void startAgain() {
    lagMs = 0;
    isStated = false;
    anchors.removeIf(_ -> true);
  }

  public void write(ByteWriter out) {
    out.writeVarint(2 * lagMs + (isStated ? 1 : 0));
  }

  public void read(ByteReader in) {
    long both = in.readVarint();
    lagMs = both / 2;
    isStated = both % 2 == 1;
  }
}
