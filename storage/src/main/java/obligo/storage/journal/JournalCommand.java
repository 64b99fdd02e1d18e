package obligo.storage.journal;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.model.Batch;

/**
 * The commands of a journal. Each carries the monitor's latest release, so that every replica
 * purges alike at no cost in messages; and says where it ends, so that followers decode no events.
 *
 * <pre>
 * command = header released BATCHES through frontier batch*
 *         | header released CHECKPOINT total offset length bytes
 *         | header released RELEASE
 * </pre>
 */
final class JournalCommand {
  enum Kind {
    BATCHES,
    CHECKPOINT,
    RELEASE;

    static Kind read(ByteReader in) {
      return values()[in.readBelow(values().length)];
    }
  }

  /** The last epoch that a command's batches speak of, and where they leave the journal. */
  record Reach(long through, Frontier after) {
    static Reach read(ByteReader in) {
      return new Reach(in.readVarint(), Frontier.read(in));
    }
  }

  private JournalCommand() {}

  static byte[] batches(long released, List<Batch> batches, BatchBytes codec) {
    ByteWriter out = begin(released, Kind.BATCHES);
    out.writeVarint(batches.getLast().through());
    Frontier.after(batches.getLast()).write(out);
    batches.forEach(batch -> codec.write(batch, out));
    return out.toByteArray();
  }

  /** Empty unless it is a command of batches. */
  static Optional<Reach> reachOf(byte[] command) {
    return readHead(new ByteReader(command));
  }

  private static Optional<Reach> readHead(ByteReader in) {
    Format.JOURNAL.readHeader(in);
    in.readVarint();
    return Kind.read(in) == Kind.BATCHES ? Optional.of(Reach.read(in)) : Optional.empty();
  }

  static List<Batch> readBatches(byte[] command, BatchBytes codec) {
    ByteReader in = new ByteReader(command);
    var _ = readHead(in).orElseThrow();
    List<Batch> batches = new ArrayList<>();
    while (in.hasMore()) {
      batches.add(codec.read(in));
    }
    return batches;
  }

  static byte[] checkpointPart(long released, byte[] checkpoint, int offset, int length) {
    ByteWriter out = begin(released, Kind.CHECKPOINT);
    out.writeVarint(checkpoint.length);
    out.writeVarint(offset);
    out.writeVarint(length);
    out.writeRaw(checkpoint, offset, length);
    return out.toByteArray();
  }

  static byte[] release(long released) {
    return begin(released, Kind.RELEASE).toByteArray();
  }

  private static ByteWriter begin(long released, Kind kind) {
    ByteWriter out = new ByteWriter(4096);
    Format.JOURNAL.writeHeader(out);
    out.writeVarint(released);
    out.writeVarint(kind.ordinal());
    return out;
  }
}
