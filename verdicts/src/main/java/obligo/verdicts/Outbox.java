package obligo.verdicts;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import obligo.formats.ByteWriter;

/**
 * The part of a producer's stream that is not yet acknowledged. After a timeout only its first
 * bytes are sent again, as a probe, because a hub that is merely slow must not be sent everything
 * twice.
 */
final class Outbox {
  static final int RESEND_MS = 700;
  private static final int SEGMENT_BYTES = 1 << 18;

  /** Evidence with the longest text takes one round trip, and holds up later verdicts no longer. */
  private static final int WINDOW_BYTES = 3 << 20;

  /** A log that has left records unacknowledged for longer than a failover takes is behind. */
  private static final int BEHIND_MS = 2_000;

  /** After so long it is probed half as often, which is still more often than a stream is. */
  private static final int FAR_BEHIND_MS = 10_000;

  private static final int CONGESTED_BYTES = 4 << 20;
  private static final int PROBE_BYTES = 1 << 10;

  /** Bounds the number of batches too, since those of a quiet owner are only a few bytes each. */
  private static final int MAX_BATCHES = 20_000;

  /**
   * The records that were written together, where they begin in the stream, the first epoch that
   * they leave undeclared, and when they were written.
   */
  private record RecordBatch(long start, byte[] bytes, long nextEpoch, long writtenMs) {
    long end() {
      return start + bytes.length;
    }
  }

  private final Deque<RecordBatch> waiting = new ArrayDeque<>();
  private long batches;
  private long acknowledged;
  private long acknowledgedEpochs;
  private long sent;
  private long end;
  private long probeEnd;
  private int acknowledgedDigest;
  private int sentDigest;
  private long resendAtMs = Long.MAX_VALUE;

  /** Returns where they end in the stream. */
  long add(byte[] records, long nextEpoch, long nowMs) {
    waiting.add(new RecordBatch(end, records, nextEpoch, nowMs));
    end += records.length;
    batches++;
    return end;
  }

  long batches() {
    return batches;
  }

  long writtenBytes() {
    return end;
  }

  long acknowledgedBytes() {
    return acknowledged;
  }

  long acknowledgedEpochs() {
    return acknowledgedEpochs;
  }

  long unacknowledgedMs(long nowMs) {
    return waiting.isEmpty() ? 0 : nowMs - waiting.getFirst().writtenMs;
  }

  boolean isLogBehind(long nowMs) {
    return unacknowledgedMs(nowMs) > BEHIND_MS;
  }

  /** While the log is behind, records need not follow each other more closely than probes do. */
  long pauseEndsMs(long nowMs) {
    return isLogBehind(nowMs)
        ? waiting.getLast().writtenMs + betweenProbesMs(nowMs)
        : Long.MIN_VALUE;
  }

  long acknowledgedCuts() {
    return batches - waiting.size();
  }

  boolean congested() {
    return end - acknowledged > CONGESTED_BYTES || waiting.size() > MAX_BATCHES;
  }

  long dueMs() {
    return maySend() ? 0 : resendAtMs;
  }

  boolean isOverdue(long nowMs) {
    return nowMs >= resendAtMs;
  }

  void acknowledge(long offset, long nowMs) {
    if (offset <= acknowledged || offset > end) {
      return;
    }
    byte[] news = slice(acknowledged, Math.toIntExact(offset - acknowledged));
    acknowledgedDigest = StreamDigest.extend(acknowledgedDigest, news, 0, news.length);
    acknowledged = offset;
    // If the probe has brought the state machine this far and no further, the rest was lost.
    sent = offset == probeEnd ? offset : Math.max(sent, offset);
    while (!waiting.isEmpty() && waiting.getFirst().end() <= offset) {
      acknowledgedEpochs = waiting.removeFirst().nextEpoch();
    }
    resendAtMs = waiting.isEmpty() ? Long.MAX_VALUE : nowMs + RESEND_MS;
  }

  void rewind() {
    sent = acknowledged;
    probeEnd = 0;
  }

  void send(long fencingToken, long nowMs, Consumer<byte[]> toHub) {
    if (isOverdue(nowMs) && sent > acknowledged) {
      resendAtMs = nowMs + betweenProbesMs(nowMs);
      byte[] probe = slice(acknowledged, (int) Math.min(PROBE_BYTES, sent - acknowledged));
      probeEnd = acknowledged + probe.length;
      toHub.accept(
          new Message.Segment(fencingToken, acknowledged, true, acknowledgedDigest, probe)
              .toBytes());
    }
    while (maySend()) {
      if (sent == acknowledged) {
        resendAtMs = nowMs + RESEND_MS;
        sentDigest = acknowledgedDigest;
      }
      byte[] bytes = slice(sent, SEGMENT_BYTES);
      var segment =
          new Message.Segment(fencingToken, sent, sent == acknowledged, sentDigest, bytes);
      sent += bytes.length;
      sentDigest = StreamDigest.extend(sentDigest, bytes, 0, bytes.length);
      toHub.accept(segment.toBytes());
    }
  }

  private int betweenProbesMs(long nowMs) {
    return unacknowledgedMs(nowMs) > FAR_BEHIND_MS ? 2 * RESEND_MS : RESEND_MS;
  }

  private boolean maySend() {
    return sent < end && sent - acknowledged < WINDOW_BYTES;
  }

  private byte[] slice(long from, int most) {
    var out = new ByteWriter();
    for (RecordBatch batch : waiting) {
      long first = Math.max(from, batch.start);
      long length = Math.min(batch.end(), from + most) - first;
      if (length > 0) {
        out.writeRaw(batch.bytes, (int) (first - batch.start), (int) length);
      }
    }
    return out.toByteArray();
  }
}
