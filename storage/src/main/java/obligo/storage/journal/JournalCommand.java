package obligo.storage.journal;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.DelayedEvents;
import obligo.formats.Format;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.storage.ChangePromise;
import obligo.storage.KnownFields;
import obligo.storage.Recovery;
import obligo.storage.SourceJournal;
import obligo.storage.state.CommitPart;

/**
 * The commands of a journal. Each carries the monitor's latest release, so that every replica
 * purges alike at no cost in messages; and says where it ends, so that followers decode no events.
 *
 * <pre>
 * command = header released BATCHES through frontier batch*
 *         | header released CHECKPOINT total offset length bytes
 *         | header released RELEASE
 *         | header released POST fromEpoch throughEpoch stamp length bytes late?
 *         | header released SEAL keepFromStamp length position through frontier batch*
 *         | header released RECOVERY rankOffset acceptedBefore
 *         | header released CHANGES part bytes
 *         | header released FIELDS digest fromEpoch
 *         | header released PROMISE id holds
 * </pre>
 *
 * Only a {@link SourceJournal} writes posts and seals, which version 2 lacks. Version 4 adds {@link
 * Recovery}, and the changes of the state store. From version 7 a seal is a {@code LATE_SEAL} if it
 * has late events, which every replica must decode. From version 8 a post that has any ends with a
 * {@linkplain DelayedEvents list} of them. Version 14 adds the {@link ChangePromise}.
 */
final class JournalCommand {
  enum Kind {
    BATCHES,
    CHECKPOINT,
    RELEASE,
    POST,
    SEAL,
    RECOVERY,
    CHANGES,
    FIELDS,
    LATE_SEAL,
    PROMISE;

    boolean isSeal() {
      return this == SEAL || this == LATE_SEAL;
    }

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
    return endWithBatches(begin(released, Kind.BATCHES), batches, codec);
  }

  static byte[] seal(
      long released, long keepFromStamp, byte[] position, List<Batch> batches, BatchBytes codec) {
    boolean hasLate = batches.stream().anyMatch(batch -> batch.lateEvents() > 0);
    ByteWriter out = begin(released, hasLate ? Kind.LATE_SEAL : Kind.SEAL);
    out.writeVarint(keepFromStamp);
    out.writeBytes(position);
    return endWithBatches(out, batches, codec);
  }

  static byte[] post(
      long released, SourceJournal.Extent extent, byte[] post, List<DelayedEvent> late) {
    ByteWriter out = begin(released, Kind.POST);
    out.writeVarint(extent.fromEpoch());
    out.writeVarint(extent.throughEpoch());
    out.writeVarint(extent.stamp());
    out.writeBytes(post);
    if (!late.isEmpty()) {
      DelayedEvents.write(late, out);
    }
    return out.toByteArray();
  }

  static SourceJournal.Extent readExtent(ByteReader in) {
    return new SourceJournal.Extent(in.readVarint(), in.readVarint(), in.readVarint());
  }

  /** Empty unless it is the command of a post. */
  static Optional<byte[]> postOf(byte[] command) {
    ByteReader in = new ByteReader(command);
    if (readKind(in) != Kind.POST) {
      return Optional.empty();
    }
    var _ = readExtent(in);
    return Optional.of(in.readBytes());
  }

  /** Empty unless it is the command of a seal. */
  static Optional<byte[]> sourcePositionOf(byte[] command) {
    ByteReader in = new ByteReader(command);
    if (!readKind(in).isSeal()) {
      return Optional.empty();
    }
    in.readVarint();
    return Optional.of(in.readBytes());
  }

  private static byte[] endWithBatches(ByteWriter out, List<Batch> batches, BatchBytes codec) {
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
    return readHead(readKind(in), in);
  }

  static Optional<Reach> readHead(Kind kind, ByteReader in) {
    if (kind.isSeal()) {
      in.readVarint();
      in.readBytes();
    }
    return kind == Kind.BATCHES || kind.isSeal() ? Optional.of(Reach.read(in)) : Optional.empty();
  }

  static int versionOf(byte[] command) {
    return Format.JOURNAL.readHeader(new ByteReader(command));
  }

  /** Writes a command's batches as this version would have stored them. */
  static void copyBatches(byte[] command, BatchBytes codec, ByteWriter out) {
    int version = versionOf(command);
    ByteReader in = atBatches(command);
    if (DelayedEvents.marksRepeats(version)
        || readKind(new ByteReader(command)) != Kind.LATE_SEAL) {
      out.writeRaw(command, in.position(), in.remaining());
      return;
    }
    while (in.hasMore()) {
      codec.write(codec.readFromJournal(version, in), out);
    }
  }

  static Kind readKind(ByteReader in) {
    Format.JOURNAL.readHeader(in);
    in.readVarint();
    return Kind.read(in);
  }

  /** A reader at the first of a command's batches. */
  static ByteReader atBatches(byte[] command) {
    ByteReader in = new ByteReader(command);
    var _ = readHead(in).orElseThrow();
    return in;
  }

  static byte[] checkpointPart(long released, byte[] checkpoint, int offset, int length) {
    ByteWriter out = begin(released, Kind.CHECKPOINT);
    out.writeVarint(checkpoint.length);
    out.writeVarint(offset);
    out.writeVarint(length);
    out.writeRaw(checkpoint, offset, length);
    return out.toByteArray();
  }

  static byte[] recovery(long released, Recovery recovery) {
    ByteWriter out = begin(released, Kind.RECOVERY);
    recovery.write(out);
    return out.toByteArray();
  }

  static byte[] fields(long released, KnownFields.Step fields) {
    ByteWriter out = begin(released, Kind.FIELDS);
    fields.write(out);
    return out.toByteArray();
  }

  static byte[] promise(long released, ChangePromise promise) {
    ByteWriter out = begin(released, Kind.PROMISE);
    promise.write(out);
    return out.toByteArray();
  }

  static byte[] changes(long released, CommitPart part, byte[] commit) {
    ByteWriter out = begin(released, Kind.CHANGES);
    part.write(out);
    out.writeRaw(commit, part.offset(), part.length());
    return out.toByteArray();
  }

  /** The bytes of a commit that a command of changes carries. */
  static byte[] changesOf(byte[] command) {
    ByteReader in = new ByteReader(command);
    var _ = readKind(in);
    var _ = CommitPart.read(in);
    return Arrays.copyOfRange(command, in.position(), command.length);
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
