package obligo.transport;

import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import obligo.model.BadInput;

/**
 * Changes packets on their way, and keeps the digests of their streams in step. So a receiver reads
 * on after a changed message, just as if its peer had written that.
 */
public final class Forger {
  private record Direction(int from, int to) {}

  /** One point in a stream, as each of its ends sees it. */
  private record Digests(long written, long taken) {}

  private static final class Stream {
    final Map<Integer, Digests> byWritten = new HashMap<>(Map.of(0, new Digests(0, 0)));
    final Map<Integer, Integer> writtenByTaken = new HashMap<>();

    /** Keeps any change that was made to the digest itself. */
    Packet.Segment follow(Packet.Segment sent, Packet.Segment changed) {
      Digests before = byWritten.get(sent.follows());
      if (before == null) {
        return changed;
      }
      var after =
          new Digests(
              ReliableStream.extend(before.written, sent.payload()),
              ReliableStream.extend(before.taken, changed.payload()));
      byWritten.put((int) after.written, after);
      writtenByTaken.put((int) after.taken, (int) after.written);
      int follows = changed.follows() ^ sent.follows() ^ (int) before.taken;
      return new Packet.Segment(
          changed.number(), follows, changed.endsMessage(), changed.payload());
    }

    Packet.Header acknowledge(Packet.Header header) {
      return new Packet.Header(
          header.from(),
          header.to(),
          header.generation(),
          header.acknowledged(),
          writtenByTaken.getOrDefault(header.digest(), header.digest()),
          header.confirmed(),
          header.request());
    }
  }

  private final UnaryOperator<byte[]> change;
  private final Map<Direction, Stream> streams = new HashMap<>();

  public Forger(UnaryOperator<byte[]> change) {
    this.change = change;
  }

  /** A packet that can no longer be parsed is passed on as it is, for its receiver to refuse. */
  public byte[] forge(int from, int to, byte[] bytes) {
    byte[] changedBytes = change.apply(bytes);
    Packet.Segment sent = Packet.parse(bytes).segment();
    Packet changed;
    try {
      changed = Packet.parse(changedBytes);
    } catch (BadInput _) {
      return changedBytes;
    }
    Packet.Header header = changed.stream();
    Packet.Segment segment = changed.segment();
    return new Packet(
            changed.logMessages(),
            header == null ? null : stream(to, from).acknowledge(header),
            sent == null || segment == null ? segment : stream(from, to).follow(sent, segment))
        .toBytes();
  }

  private Stream stream(int from, int to) {
    return streams.computeIfAbsent(new Direction(from, to), _ -> new Stream());
  }
}
