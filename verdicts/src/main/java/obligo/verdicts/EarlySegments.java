package obligo.verdicts;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The segments of one owner that have overtaken an earlier one. The state machine ignores them, and
 * the owner would send them again only after {@link Outbox#RESEND_MS}, which is more than a verdict
 * may take. So the hub proposes them once more, as soon as the hole is filled.
 */
final class EarlySegments {
  private static final int MOST_SEGMENTS = 4;
  private static final int MOST_BYTES_OF_EACH = 1 << 15;

  private final NavigableMap<Long, Message.Segment> byOffset = new TreeMap<>();
  private long fencingToken;

  /** All of the stream before this place has been proposed. */
  private long end;

  /** Notes a segment that has been proposed, and gives the early ones that may now follow it. */
  void follow(Message.Segment segment, Consumer<Message.Segment> again) {
    if (segment.fencingToken() != fencingToken) {
      fencingToken = segment.fencingToken();
      end = segment.offset();
      byOffset.clear();
    }
    if (segment.offset() <= end || segment.followsAck()) {
      pass(segment);
    } else if (byOffset.size() < MOST_SEGMENTS && segment.bytes().length <= MOST_BYTES_OF_EACH) {
      byOffset.put(segment.offset(), segment);
    }
    while (!byOffset.isEmpty() && byOffset.firstKey() <= end) {
      Message.Segment early = byOffset.pollFirstEntry().getValue();
      if (pass(early)) {
        again.accept(early);
      }
    }
  }

  /** Returns whether it reaches further than any before it. */
  private boolean pass(Message.Segment segment) {
    long before = end;
    end = Math.max(end, segment.offset() + segment.bytes().length);
    return end > before;
  }
}
