package obligo.sources;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds what a named writer's empty post proves. It says that the writer had nothing more when it
 * was sent, but not when that was, and a network may have held it for long. It was sent after the
 * writer's last answer, though, so it vouches for the arrival of the post before it. Posts that
 * were held up come in a burst, so those just after a silence vouch only for the one before that.
 */
public final class EmptyPosts {
  private static final long BURST_MS = 1000;

  private record Contact(long beforeSilenceMs, long afterSilenceMs, long lastMs) {}

  private final Map<String, Contact> contacts = new HashMap<>();

  /** Notes a post, and gives the time up to which it vouches if it is empty. */
  public long arrived(String writer, long nowMs) {
    Contact known = contacts.getOrDefault(writer, new Contact(0, 0, 0));
    Contact now =
        nowMs - known.lastMs > BURST_MS
            ? new Contact(known.lastMs, nowMs, nowMs)
            : new Contact(known.beforeSilenceMs, known.afterSilenceMs, nowMs);
    contacts.put(writer, now);
    return Math.min(
        nowMs, nowMs - now.afterSilenceMs < BURST_MS ? now.beforeSilenceMs : known.lastMs);
  }
}
