package obligo.node.http;

import java.util.List;
import obligo.node.host.AgreedClock;
import obligo.sources.LiveSource;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Source;
import obligo.sources.topics.TopicRecords;

/**
 * A process that hears only one other clock cannot tell which of the two is wrong. A record that is
 * too far ahead of just the earlier one may be good, so it must not be refused for good, or
 * dropped. And one that goes by its arrival cannot be dated.
 */
final class DisputedClocks {
  /** A time of arrival is taken to be right only to within this. */
  private static final long MOST_DOUBT_OF_AN_ARRIVAL_MS = 1000;

  private DisputedClocks() {}

  /** For a post that has been read by the later clock. */
  static void requireTimely(LiveSource.Post post, Source source, AgreedClock clock) {
    long latestMs =
        post.records().stream().mapToLong(SourceRecord::timeMs).reduce(post.untilMs(), Math::max);
    if (latestMs - clock.nowMs() > source.timing().maxAheadMs()
        || (source.isByArrival()
            && clock.laterMs() - clock.nowMs() > MOST_DOUBT_OF_AN_ARRIVAL_MS)) {
      throw problem();
    }
  }

  /** For messages that have been read by the earlier clock, which may be why one is bad. */
  static void requireBlameless(List<TopicRecords> parts, Source source, AgreedClock clock) {
    if (clock.laterMs() - clock.nowMs() > source.timing().maxAheadMs()
        && parts.stream().anyMatch(DisputedClocks::hasABadRecord)) {
      throw problem();
    }
  }

  private static boolean hasABadRecord(TopicRecords part) {
    return part.flaw().isPresent()
        || part.given().stream().flatMap(List::stream).anyMatch(it -> it.flaw() != null);
  }

  private static Problem problem() {
    return Problem.unavailable(
        "the processes' clocks disagree, and too few answer to tell which is right. Send the request again");
  }
}
