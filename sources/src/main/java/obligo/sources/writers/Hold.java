package obligo.sources.writers;

import java.util.Optional;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.settings.Source;

/**
 * Stops a source's time while writers may have something to send again: after it had no leader,
 * stood still or refused a post. Their silence then proves nothing, so it seals nothing and forgets
 * no id. A topic keeps what was not taken, so its source is never held, and its stamps are the
 * times that the topic has been read to.
 */
public final class Hold {
  /** Writers that double their pauses come back within an outage's length, and seldom pass this. */
  private static final long LONGEST_BACKOFF_MS = 60_000;

  private static final long SHORTEST_STALL_MS = 250;
  private static final long LONGEST_UNNOTICED_STALL_MS = 1000;

  private final long retryMs;
  private final long stallMs;
  private final boolean isOfATopic;
  private final boolean isExact;
  private long lastMs;
  private long sealsHeldUntilMs;
  private long idsHeldUntilMs;
  private long wakingUntilMs;
  private long stampMs;
  private String reason = "";
  private String refusal = "";
  private long refusedMs;

  public Hold(Source source) {
    Source.Timing timing = source.timing();
    isOfATopic = source.isOfATopic();
    isExact = source.isExact();
    retryMs = timing.retryMs();
    stallMs = Math.clamp(timing.latenessMs() / 2, SHORTEST_STALL_MS, LONGEST_UNNOTICED_STALL_MS);
  }

  /** How long the source has served without a hold, over all its leaders. Ids expire by this. */
  public long stampMs() {
    return stampMs;
  }

  public long lastMs() {
    return lastMs;
  }

  /** Why it is on, if it is. */
  public Optional<String> reason() {
    return lastMs < sealsHeldUntilMs && !isOfATopic ? Optional.of(reason) : Optional.empty();
  }

  /** Why it refused a post, unless the writer's time to send it again has passed. */
  public Optional<String> lastRefusal() {
    return lastMs - refusedMs < retryMs ? Optional.of(refusal) : Optional.empty();
  }

  /** A leader begins, after all that its predecessors saved has been {@linkplain #read read}. */
  public void begin(long nowMs) {
    long outageMs = lastMs == 0 ? 0 : nowMs - lastMs;
    lastMs = nowMs;
    holdAll(backoffMs(outageMs), "it has just begun to serve");
  }

  /** Must be called several times a second, since a longer silence is taken for a pause. */
  public void advanceTo(long nowMs) {
    long elapsedMs = nowMs - lastMs;
    lastMs = nowMs;
    if (isStall(elapsedMs)) {
      holdAll(returnMs(elapsedMs), "its process stood still, or its clock leapt");
      wakingUntilMs = Math.max(wakingUntilMs, nowMs + returnMs(elapsedMs));
    }
    stampMs += nowMs < idsHeldUntilMs || isOfATopic ? 0 : Math.clamp(elapsedMs, 0, stallMs);
  }

  /** A hold lasts no longer because the clock has been set back. */
  public void clockWasSetBack(long ms) {
    lastMs -= ms;
    sealsHeldUntilMs -= ms;
    idsHeldUntilMs -= ms;
    wakingUntilMs -= ms;
    refusedMs -= ms;
  }

  void topicIsReadUntil(long timeMs) {
    stampMs = Math.max(stampMs, timeMs);
  }

  /** Whether writers that had to wait so long for the source may be late through its fault. */
  boolean isStall(long ms) {
    return ms > stallMs;
  }

  /** Whether a post at hand may have waited unread through a stall. */
  boolean hasJustStoodStill() {
    return lastMs < wakingUntilMs;
  }

  public void refused(String why) {
    refusedUntilASeal(why);
    refusedForItsIds(why);
  }

  /**
   * This refusal lasts until epochs are sealed, so seals must go on. An exact writer's post is
   * known by its number, and needs no id.
   */
  public void refusedUntilASeal(String why) {
    noteRefusal(why);
    if (!isExact) {
      idsHeldUntilMs = Math.max(idsHeldUntilMs, lastMs + retryMs);
    }
  }

  /** This refusal lasts until ids expire, so they must go on expiring. */
  public void refusedForItsIds(String why) {
    noteRefusal(why);
    holdSeals(retryMs, "it refused a post: " + why);
  }

  private void noteRefusal(String why) {
    refusal = why;
    refusedMs = lastMs;
  }

  /** How long writers take to come back once the source has stood still for so long. */
  long returnMs(long stoodStillMs) {
    return Math.min(2 * stoodStillMs, backoffMs(stoodStillMs));
  }

  /** The same after an outage in which their posts have failed. */
  public long backoffMs(long outageMs) {
    return Math.max(retryMs, Math.min(outageMs, LONGEST_BACKOFF_MS));
  }

  private void holdAll(long ms, String why) {
    idsHeldUntilMs = Math.max(idsHeldUntilMs, lastMs + ms);
    holdSeals(ms, why);
  }

  private void holdSeals(long ms, String why) {
    if (lastMs + ms >= sealsHeldUntilMs) {
      sealsHeldUntilMs = lastMs + ms;
      reason = why;
    }
  }

  public void write(ByteWriter out) {
    out.writeVarint(lastMs);
    out.writeVarint(stampMs);
  }

  public void read(ByteReader in) {
    lastMs = in.readVarint();
    stampMs = in.readVarint();
  }
}
