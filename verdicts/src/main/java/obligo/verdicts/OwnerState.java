package obligo.verdicts;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import obligo.formats.ByteReader;
import obligo.formats.ByteRope;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.model.VerdictSink;
import obligo.verdicts.Message.Envelope;
import obligo.verdicts.pending.FormerRuleVerdict;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.pending.PendingSnapshot;
import obligo.verdicts.pending.Report;
import obligo.verdicts.records.RecordCodec;
import obligo.verdicts.records.ShelfCodec;
import obligo.verdicts.shelf.Cabinet;
import obligo.verdicts.shelf.LostVerdicts;
import obligo.verdicts.shelf.Shelf;
import obligo.verdicts.shelf.ShelfMoves;
import obligo.verdicts.shelf.ShelfReport;
import org.jspecify.annotations.Nullable;

/**
 * What the state machine keeps for one owner: its pending set and shelf, its lease, and how much of
 * its stream has been applied.
 */
final class OwnerState {
  /** Added to the length of a record about the shelf. No record is that long. */
  static final int ABOUT_THE_SHELF = 1 << 29;

  private static final int MAX_NONCES = 64;
  private static final int RANDOM_STEP_BITS = 36;

  /** A log that is put back with its memory may not know it, so even a usual step is random. */
  private static final int USUAL_STEP_BITS = 20;

  private static final String SUCCEEDED = "a later monitor has taken the lease";
  static final String PUT_BACK =
      "the log has records that this monitor has forgotten, so the monitor was put back with its"
          + " memory. A new monitor will start from what the log has";

  /**
   * Snapshots of format level 1 hold these words, and the step of the next token depends on them.
   */
  private static final String RESTORED =
      "it follows what the log has lost, so the log was restored from an older copy while this"
          + " monitor ran. A new monitor will start from what the log has";

  private final int owner;
  private final PendingInstances pending;
  private final Shelf shelf;
  private final RuleVersionLog versionLog;
  private final GrantedEpochs granted;
  private final Function<PendingInstances, PendingRoom.Window> windows;
  private byte @Nullable [] checkpoint;
  private LostVerdicts lostVerdicts = LostVerdicts.NONE;

  private long fencingToken;
  private int replica;
  private long term = Long.MIN_VALUE;

  /**
   * The nonces of the latest monitors that had the lease in this Raft term. The last is the
   * holder's.
   */
  private final LongArrayList nonces = new LongArrayList();

  /** Why the lease was taken from its holder, or empty if it stands. */
  private String revoked = "";

  private long offset;
  private int digest;
  private RecordCodec codec;
  private ShelfCodec shelfCodec;

  /** The length of the record that is arriving, then as much of it as has come. */
  private ByteWriter partial = new ByteWriter();

  /** The size that {@link #partial} must reach before it is worth reading again. */
  private int awaited;

  /** Whether the first record in {@link #partial} waits for its epochs to be granted. */
  private boolean held;

  /** {@code windows} says how much a pending set may grow now. */
  OwnerState(
      int owner,
      PendingInstances pending,
      Cabinet cabinet,
      RuleVersionLog versionLog,
      GrantedEpochs granted,
      Function<PendingInstances, PendingRoom.Window> windows) {
    this.windows = windows;
    this.owner = owner;
    this.pending = pending;
    this.versionLog = versionLog;
    this.granted = granted;
    shelf = new Shelf(cabinet, owner);
    codec = new RecordCodec(pending);
    shelfCodec = new ShelfCodec(pending, codec);
  }

  long next() {
    return pending.next();
  }

  PendingInstances pending() {
    return pending;
  }

  Shelf shelf() {
    return shelf;
  }

  /** What its shelf and its checkpoint take of the heap, with the copy that a grant makes. */
  long otherBytes() {
    return shelf.heapBytes() + (checkpoint == null ? 0 : 2L * checkpoint.length);
  }

  long fencingToken() {
    return fencingToken;
  }

  /** For a state that is new: ends every lease that a lost history can have given. */
  Envelope fenceThrough(long token, LostVerdicts lost) {
    lostVerdicts = lost;
    fencingToken = token;
    restartStream("an operator has accepted a loss of the log");
    return new Envelope(owner, replica, receipt());
  }

  Envelope holder() {
    return new Envelope(owner, replica, new Message.Holder(fencingToken));
  }

  void request(
      int fromReplica, Message.Request request, long leastToken, Consumer<Envelope> reply) {
    int known = request.term() == term ? nonces.indexOf(request.nonce()) : -1;
    boolean holds = known >= 0 && known == nonces.size() - 1 && revoked.isEmpty();
    if (request.term() < term || (known >= 0 && !holds) || !versionLog.has(request.known())) {
      reply.accept(new Envelope(owner, fromReplica, new Message.Denied(request.nonce(), term)));
      return;
    }
    if (!holds) {
      if (fencingToken > 0) {
        reply.accept(new Envelope(owner, replica, new Message.Fenced(fencingToken, SUCCEEDED)));
      }
      lease(fromReplica, request, leastToken);
    }
    // Once the holder has sent anything, it has the pending set, and this is an old request.
    if (offset == 0) {
      byte[] image =
          pendingImage()
              .write(out -> ifShelved(out, shelf::describe))
              .write(lostVerdicts::write)
              .toByteArray();
      var grant =
          new Message.Grant(
              request.nonce(), fencingToken, pending.rulebook().version(), image.length, 0, image);
      reply.accept(new Envelope(owner, replica, grant));
    }
  }

  /** Applies the new part of a segment, unless earlier bytes of the stream are missing. */
  Message append(Message.Segment segment, VerdictSink sink, Consumer<String> onRejected) {
    endIfRestored(
        segment.fencingToken(), segment.followsAck() && segment.offset() > offset, onRejected);
    if (segment.fencingToken() != fencingToken) {
      return new Message.Fenced(segment.fencingToken(), SUCCEEDED);
    }
    long known = offset - segment.offset();
    if (revoked.isEmpty()
        && known >= 0
        && known <= segment.bytes().length
        && StreamDigest.extend(segment.digest(), segment.bytes(), 0, (int) known) != digest) {
      onRejected.accept("a record of participant " + owner + ": " + PUT_BACK);
      restartStream(PUT_BACK);
    }
    if (revoked.isEmpty() && known >= 0 && known < segment.bytes().length) {
      int length = segment.bytes().length - (int) known;
      partial.writeRaw(segment.bytes(), (int) known, length);
      offset += length;
      digest = StreamDigest.extend(digest, segment.bytes(), (int) known, segment.bytes().length);
      if (!held && partial.size() >= awaited) {
        applyWholeRecords(sink, onRejected);
      }
    }
    return receipt();
  }

  /** Tells a monitor whether the log still has all that it has had from there. */
  Message check(Message.LeaseCheck check, Consumer<String> onRejected) {
    endIfRestored(
        check.fencingToken(),
        check.acknowledged() > offset || !versionLog.has(check.known()),
        onRejected);
    if (check.fencingToken() != fencingToken) {
      return new Message.Fenced(check.fencingToken(), SUCCEEDED);
    }
    return revoked.isEmpty() ? new Message.LeaseStands() : receipt();
  }

  Message answer(Message.ShelfQuery query) {
    if (query.fencingToken() != fencingToken) {
      return new Message.Fenced(query.fencingToken(), SUCCEEDED);
    }
    var page = new ByteWriter();
    shelf.page(query.from()).write(page);
    return new Message.ShelfPage(fencingToken, query.from(), page.toByteArray());
  }

  /**
   * Ends a lease that peers ignore. If the log has forgotten the later one, the next is above it.
   */
  Message supersede(Message.Superseded notice, Consumer<String> onRejected) {
    endIfRestored(notice.later(), /* isAhead= */ false, onRejected);
    return new Message.Fenced(notice.fencingToken(), SUCCEEDED);
  }

  /**
   * A step from one fencing token to the next that no undone history is likely to have taken. Two
   * monitors with one token would read each other's streams.
   */
  static long randomStep(long nonce) {
    return randomStep(nonce, RANDOM_STEP_BITS);
  }

  private static long randomStep(long nonce, int bits) {
    return 1 + (HashCommon.mix(nonce) >>> (Long.SIZE - bits));
  }

  /** Halts the partition if a monitor has a lease that the log does not know, or is ahead of it. */
  private void endIfRestored(long itsToken, boolean isAhead, Consumer<String> onRejected) {
    if (itsToken > fencingToken || (itsToken == fencingToken && revoked.isEmpty() && isAhead)) {
      onRejected.accept(
          "a record of participant " + owner + ": it follows what a restored log has lost");
      granted.haltBehind("participant " + owner);
      // Peers ignore a monitor whose token is not above the last that they saw.
      fencingToken = itsToken;
      restartStream(RESTORED);
    }
  }

  /** Takes up a new version, if there is one, and tries again what was held back. */
  void resume(VerdictSink sink, Consumer<String> onRejected, Consumer<Envelope> reply) {
    pending.learn(versionLog.rulebook());
    if (held) {
      applyWholeRecords(sink, onRejected);
      reply.accept(new Envelope(owner, replica, receipt()));
    }
  }

  private Message receipt() {
    if (!revoked.isEmpty()) {
      return new Message.Fenced(fencingToken, revoked);
    }
    PendingRoom.Window window = windows.apply(pending);
    return new Message.Ack(
        fencingToken,
        held ? offset - partial.size() : offset,
        window.bytes(),
        window.isShort(),
        shelf.standing());
  }

  ByteRope snapshot() {
    return pendingImage().write(this::writeLease);
  }

  private void writeLease(ByteWriter out) {
    out.writeVarint(fencingToken);
    out.writeVarint(replica);
    out.writeLong(term);
    out.writeVarint(nonces.size());
    nonces.forEach(out::writeLong);
    out.writeText(revoked);
    out.writeVarint(offset);
    out.writeVarint(digest);
    out.writeBool(held);
    out.writeBytes(partial.toByteArray());
    codec.save(out);
    ifShelved(out, shelf::save);
    ifShelved(out, shelfCodec::save);
    lostVerdicts.write(out);
  }

  /** Only an owner that has ever shelved anything pays for it. */
  private void ifShelved(ByteWriter out, Consumer<ByteWriter> part) {
    if (shelf.hasBeenUsed() || !lostVerdicts.equals(LostVerdicts.NONE)) {
      Format.SHELF.writeHeader(out);
      part.accept(out);
    }
  }

  void load(ByteReader in) {
    PendingSnapshot.read(in, pending);
    checkpoint = in.readBool() ? in.readBytes() : null;
    fencingToken = in.readVarint();
    replica = in.readInt();
    term = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      nonces.add(in.readLong());
    }
    revoked = in.readText();
    offset = in.readVarint();
    digest = in.readBelow(StreamDigest.MODULUS);
    held = in.readBool();
    byte[] bytes = in.readBytes();
    partial.writeRaw(bytes, 0, bytes.length);
    codec = new RecordCodec(pending);
    codec.load(in);
    shelfCodec = new ShelfCodec(pending, codec);
    if (in.hasMore()) {
      Format.SHELF.readHeader(in);
      shelf.load(in);
      Format.SHELF.readHeader(in);
      shelfCodec.load(in);
      lostVerdicts = LostVerdicts.read(in);
    }
  }

  private ByteRope pendingImage() {
    ByteRope image = PendingSnapshot.of(pending).write(out -> out.writeBool(checkpoint != null));
    return checkpoint == null ? image : image.addWithLength(checkpoint);
  }

  private void lease(int newReplica, Message.Request request, long leastToken) {
    if (request.term() > term) {
      nonces.clear();
    } else if (nonces.size() == MAX_NONCES) {
      nonces.removeLong(0);
    }
    nonces.add(request.nonce());
    term = request.term();
    replica = newReplica;
    int bits = revoked.equals(RESTORED) ? RANDOM_STEP_BITS : USUAL_STEP_BITS;
    long last = Math.max(fencingToken, leastToken);
    fencingToken = last == 0 ? 1 : last + randomStep(request.nonce(), bits);
    restartStream("");
  }

  private void restartStream(String whyRevoked) {
    revoked = whyRevoked;
    offset = 0;
    digest = 0;
    partial = new ByteWriter();
    awaited = 0;
    held = false;
    codec = new RecordCodec(pending);
    shelfCodec = new ShelfCodec(pending, codec);
  }

  private void applyWholeRecords(VerdictSink sink, Consumer<String> onRejected) {
    byte[] bytes = partial.toByteArray();
    int from = 0;
    awaited = 0;
    held = false;
    while (hasLength(bytes, from)) {
      Runnable checked;
      try {
        var in = new ByteReader(bytes, from, bytes.length - from);
        int head = in.readBelow(2 * ABOUT_THE_SHELF);
        int length = head % ABOUT_THE_SHELF;
        boolean isAboutTheShelf = head >= ABOUT_THE_SHELF;
        if (length > in.remaining()) {
          awaited = in.position() - from + length;
          break;
        }
        byte[] record = in.readRaw(length);
        held =
            granted.holdsAllRecords()
                || (!isAboutTheShelf && codec.goesBeyond(granted.limit(), record));
        if (held) {
          break;
        }
        checked = isAboutTheShelf ? readAboutTheShelf(record, sink) : read(record, sink);
        from = in.position();
      } catch (RecordCodec.OutdatedRules e) {
        // The pending set is untouched, but the codec no longer agrees with the owner's. The next
        // lease starts a new codec.
        restartStream("the log refused a record: " + e.getMessage());
        return;
      } catch (RuntimeException e) {
        // Not only BadInput: a record that threw here would stop every replica after every restart.
        onRejected.accept("a record of participant " + owner + ": " + e);
        restartStream("the log could not read a record");
        return;
      }
      checked.run();
    }
    partial = new ByteWriter();
    partial.writeRaw(bytes, from, bytes.length - from);
  }

  /** Reads and checks a record, and returns what applies it. */
  private Runnable read(byte[] record, VerdictSink sink) {
    Report report = codec.decode(record);
    pending.check(report);
    return () -> {
      pending.follow(report, versionLog.overruling(sink));
      for (FormerRuleVerdict it : report.ofFormerRules()) {
        sink.accept(it.rule(), owner, it.epoch(), it.index(), it.verdict(), it.evidence());
      }
      if (report.checkpoint() != null) {
        checkpoint = report.checkpoint();
      }
    };
  }

  /** The same. Reading touches no file, so a bad disk is never taken for a bad record. */
  private Runnable readAboutTheShelf(byte[] record, VerdictSink sink) {
    ShelfReport report = shelfCodec.decode(record, shelf.end(), lostVerdicts.cut());
    return () -> {
      if (report.move() != null) {
        ShelfMoves.make(report.move(), pending);
      }
      shelf.follow(report, versionLog.overruling(sink));
    };
  }

  /** Whether a whole varint starts here, or more bytes than a length can have. */
  private static boolean hasLength(byte[] bytes, int from) {
    int at = from;
    while (at < bytes.length && bytes[at] < 0) {
      at++;
    }
    return at < bytes.length || at - from > 10;
  }
}
