package obligo.verdicts;

import java.util.Optional;
import java.util.function.Consumer;
import obligo.formats.ByteRope;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.pending.PendingSnapshot;
import obligo.verdicts.pending.Report;
import obligo.verdicts.records.RecordCodec;
import obligo.verdicts.records.ShelfCodec;
import obligo.verdicts.shelf.InstanceList;
import obligo.verdicts.shelf.ShelfKey;
import obligo.verdicts.shelf.ShelfStanding;
import obligo.verdicts.shelf.ShelvedSet;
import obligo.verdicts.triggers.RuleSetHash;
import org.jspecify.annotations.Nullable;

/**
 * An owner's client of the verdict log. It takes the owner's lease, which brings the pending set,
 * and then reports each change to that set. Messages in either direction may be dropped, repeated
 * and reordered.
 */
public final class VerdictProducer {
  /** A lease that has been granted, with all of its pending set. */
  private record Lease(
      PendingInstances pending,
      ShelvedSet shelved,
      RecordCodec codec,
      ShelfCodec shelfCodec,
      long firstEpoch) {}

  /** An owner tells its hub how far it has declared each time that it has got so much further. */
  static final int REACH_EPOCHS = 20;

  private final Layout layout;
  private final int owner;
  private final long term;
  private final long nonce;
  private final long rulesHash;
  private final Outbox outbox = new Outbox();

  private final PendingWindow window = new PendingWindow();
  private final ShelfPages pages = new ShelfPages();
  private final IdlePause pause = new IdlePause();
  private Rulebook rulebook;
  private boolean owesVersion;
  private boolean owesCheck;
  private boolean wantsPromptAck;
  private long requestAtMs;
  private long diskIsShortUntilMs = Long.MIN_VALUE;
  private long fencingToken;
  private long laterToken;
  private long laterTerm;
  private long toldReach;
  private boolean hasWarned;
  private ByteRope image = new ByteRope();
  private @Nullable Lease lease;
  private byte @Nullable [] checkpoint;
  private @Nullable String deposedBecause;
  private @Nullable String refusal;

  /**
   * Makes a producer that has no lease yet.
   *
   * @param term never below that of the owner's earlier monitors, or the lease is denied
   * @param nonce different for each monitor
   */
  public VerdictProducer(Layout layout, int owner, long term, long nonce, Rulebook rulebook) {
    this.layout = layout;
    this.owner = owner;
    this.term = term;
    this.nonce = nonce;
    this.rulebook = rulebook;
    rulesHash = RuleSetHash.of(layout, rulebook);
  }

  /**
   * Takes a message from the {@link VerdictLogServer}. It may bring {@link #retryAtMs} forward.
   *
   * @throws BadInput if it is malformed
   */
  public void receive(byte[] message, long nowMs) {
    switch (Message.parse(message)) {
      case Message.Grant grant -> {
        if (grant.nonce() == nonce && lease == null && !stopped()) {
          assemble(grant);
          pause.noteActivity(nowMs);
        }
      }
      case Message.Ack(
              long of,
              long offset,
              long windowBytes,
              boolean isShort,
              ShelfStanding shelf) -> {
        if (of == fencingToken && offset > outbox.writtenBytes()) {
          deposedBecause = OwnerState.PUT_BACK;
        } else if (of == fencingToken) {
          outbox.acknowledge(offset, nowMs);
          window.acknowledge(offset, windowBytes, isShort);
          if (lease != null) {
            lease.shelved.acknowledge(shelf);
          }
        }
      }
      case Message.ShelfPage page -> {
        if (page.fencingToken() == fencingToken) {
          pages.receive(page);
        }
      }
      case Message.Fenced(long through, String reason) -> {
        if (fencingToken > 0 && fencingToken <= through) {
          deposedBecause = reason;
        }
      }
      case Message.Denied(long denied, long holdersTerm) -> {
        if (denied == nonce) {
          laterTerm = holdersTerm > term ? holdersTerm : 0;
          deposedBecause = "a later monitor has the lease";
        }
      }
      case Message.Refused(long refused, String reason) -> {
        if (refused == nonce) {
          refusal = reason;
        }
      }
      case Message.DiskShort _ -> diskIsShortUntilMs = nowMs + DiskWarning.LASTS_MS;
      case Message.LeaseQuery _ -> owesCheck = lease != null;
      case Message.VersionQuery _ -> {
        owesVersion = true;
        pause.beginIfIdle(nowMs);
      }
      case Message.Version version -> {
        if (version.number() == rulebook.version() + 1 && !stopped()) {
          learn(version);
          pause.noteActivity(nowMs);
        }
      }
      default -> throw new BadInput("A hub sent what only an owner may say");
    }
  }

  /** Whether the partition has lately said that its disks are short of room. */
  public boolean logIsShortOfDisk(long nowMs) {
    return nowMs < diskIsShortUntilMs;
  }

  /** Writes any unreported changes as records, and sends what is due, in messages under 1 MiB. */
  public void drain(long nowMs, Consumer<byte[]> toHub) {
    if (stopped()) {
      return;
    }
    if (owesVersion) {
      owesVersion = false;
      toHub.accept(new Message.VersionAck(fencingToken, rulebook.version()).toBytes());
    }
    if (owesCheck) {
      owesCheck = false;
      toHub.accept(
          new Message.LeaseCheck(fencingToken, outbox.acknowledgedBytes(), known()).toBytes());
    }
    if (isSuperseded()) {
      if (nowMs >= requestAtMs) {
        requestAtMs = nowMs + Outbox.RESEND_MS;
        toHub.accept(new Message.Superseded(fencingToken, laterToken).toBytes());
      }
    } else if (lease != null) {
      if (hasNews() || window.dueMs(lease.pending) <= nowMs) {
        write(lease, nowMs);
      }
      if (wantsPromptAck) {
        wantsPromptAck = false;
        toHub.accept(new Message.AckRequest().toBytes());
      }
      if (outbox.dueMs() <= nowMs) {
        hasWarned = false;
        if (toldReach == 0
            || outbox.isOverdue(nowMs)
            || lease.pending.next() >= toldReach + REACH_EPOCHS) {
          tellReach(lease, toHub);
        }
      }
      outbox.send(fencingToken, nowMs, toHub);
      pages.send(fencingToken, nowMs, toHub);
    } else if (nowMs >= requestAtMs) {
      requestAtMs = nowMs + Outbox.RESEND_MS;
      toHub.accept(new Message.Request(term, nonce, rulesHash, known(), image.size()).toBytes());
    }
  }

  /**
   * Warns the hub of the first epoch, or of a leap, which may go beyond the epochs that are
   * granted. It then asks for more while the record is not yet due.
   */
  public void warnOfALeap(Consumer<byte[]> toHub) {
    long usual = toldReach == 0 ? 0 : toldReach + 2 * REACH_EPOCHS;
    if (lease != null && !hasWarned && !stopped() && lease.pending.next() > usual) {
      hasWarned = true;
      tellReach(lease, toHub);
    }
  }

  /** Writes any unreported changes as records now. The next {@link #drain} sends them. */
  public void writeNews(long nowMs) {
    if (lease != null && hasNews()) {
      write(lease, nowMs);
    }
  }

  /** Whether its {@linkplain #hasNews news} may have a verdict. */
  public boolean hasVerdicts() {
    return lease != null
        && (lease.pending.changes().hasDecisions() || lease.shelved.hasUnreported());
  }

  /** Whether anything has been declared, decided or checkpointed since the last record. */
  public boolean hasNews() {
    return lease != null && (!lease.pending.changes().isEmpty() || lease.shelved.hasUnreported());
  }

  /**
   * When {@link #drain} must be called even if nothing changes: 0 for now, Long.MAX_VALUE for
   * never.
   */
  public long retryAtMs() {
    if (stopped()) {
      return Long.MAX_VALUE;
    }
    if (owesVersion || owesCheck) {
      return 0;
    }
    return lease == null || isSuperseded()
        ? requestAtMs
        : Math.min(Math.min(outbox.dueMs(), pages.dueMs()), window.dueMs(lease.pending));
  }

  /**
   * Until when news is worth no packet of its own. A hub that is behind pays for each record and
   * packet, so it catches up sooner with fewer. An owner that waits for the log does not pause.
   */
  public long pauseEndsMs(long nowMs) {
    return wantsPromptAck ? Long.MIN_VALUE : outbox.pauseEndsMs(nowMs);
  }

  /** Whether messages should go to every replica of the hub, because none is known to answer. */
  public boolean seeksHub(long nowMs) {
    return lease == null
        || isSuperseded()
        || owesVersion
        || owesCheck
        || outbox.isOverdue(nowMs)
        || pages.isOverdue(nowMs);
  }

  /**
   * Notes the latest token that a peer has addressed this owner by. If it is above this lease's,
   * the log is asked to end the lease, since it may not know of that token after a restore.
   */
  public void noteAddressedAs(long token) {
    if (lease != null && token > Math.max(fencingToken, laterToken)) {
      laterToken = token;
      requestAtMs = 0;
    }
  }

  /** Asks, with the next record, that its acknowledgement should not wait for another packet. */
  public void requestPromptAck() {
    wantsPromptAck = true;
  }

  /** Makes all that is not acknowledged due again, as when the hub has moved. */
  public void resendNow() {
    requestAtMs = 0;
    outbox.rewind();
  }

  /** Whether the lease and its pending set have arrived. This stays true after it is fenced. */
  public boolean leased() {
    return lease != null;
  }

  /** The number of the lease, which rises with each that the owner takes. */
  public long fencingToken() {
    return fencingToken;
  }

  /** The pending set, once {@link #leased}. */
  public PendingInstances pending() {
    return lease().pending;
  }

  /** The open instances that have left the pending set, once {@link #leased}. */
  public ShelvedSet shelved() {
    return lease().shelved;
  }

  /** How many instances are open, shelved or not. */
  public long openInstances() {
    return pending().openInstances() + shelved().openInstances();
  }

  /**
   * The first shelved instances from a key on that the log has open, or an empty list if there are
   * none. It gives null until the log has answered, and must then be called again.
   */
  public @Nullable InstanceList shelvedFrom(ShelfKey key) {
    return pages.take(key);
  }

  /** The versions that the log has told of. With the lease come all that its pending set needs. */
  public Rulebook rulebook() {
    return rulebook;
  }

  /**
   * Whether it is fenced, so that the log takes nothing more from it. A new producer may succeed.
   */
  public boolean deposed() {
    return deposedBecause != null;
  }

  public Optional<String> deposedBecause() {
    return Optional.ofNullable(deposedBecause);
  }

  /** The higher term for which it was denied the lease, or else 0. */
  public long laterTerm() {
    return laterTerm;
  }

  /** Why no producer with these rules and this layout will get the lease, for an operator. */
  public Optional<String> refusal() {
    return Optional.ofNullable(refusal);
  }

  /** Whether so much is not acknowledged that the owner should declare no more. */
  public boolean congested() {
    return outbox.congested();
  }

  /** Whether the owner should declare nothing yet, since a new version may claim its next epoch. */
  public boolean awaitsAVersion(long nowMs) {
    return pause.lasts(nowMs);
  }

  /** Whether the log has room for the instances of another epoch. */
  public boolean logHasRoom() {
    return window.isOpen(pending().declaredBytes());
  }

  /** Whether it last said that its room should be kept for instances that have a deadline. */
  public boolean logIsShort() {
    return window.isShort();
  }

  /** Whether it last said that it has none until instances are decided. */
  public boolean logIsFull() {
    return window.isShut();
  }

  /** Names all that has been declared, decided and checkpointed so far, for {@link #logged}. */
  public long newsStamp() {
    return outbox.batches() + (hasNews() ? 1 : 0);
  }

  /** Whether all that a stamp names is committed. */
  public boolean logged(long stamp) {
    return outbox.acknowledgedCuts() >= stamp;
  }

  /** The last epoch whose instances the log is known to hold, or -1. */
  public long loggedThrough() {
    return lease == null ? -1 : Math.max(lease.firstEpoch, outbox.acknowledgedEpochs()) - 1;
  }

  /** How long the oldest record that the log has yet to acknowledge has waited, or 0. */
  public long unloggedMs(long nowMs) {
    return outbox.unacknowledgedMs(nowMs);
  }

  /** Whether that is longer than a failover of the log takes. */
  public boolean logIsBehind(long nowMs) {
    return outbox.isLogBehind(nowMs);
  }

  /** Logs a checkpoint, which is never committed before the decisions made so far. */
  public void saveCheckpoint(byte[] blob) {
    pending().changes().checkpoint(blob);
  }

  /** The newest checkpoint that was committed when the lease was granted. */
  public Optional<byte[]> checkpoint() {
    return Optional.ofNullable(checkpoint);
  }

  private Lease lease() {
    if (lease == null) {
      throw new IllegalStateException("There is no pending set before the lease");
    }
    return lease;
  }

  private void tellReach(Lease held, Consumer<byte[]> toHub) {
    toldReach = held.pending.next();
    if (toldReach > 0) {
      toHub.accept(new Message.Reach(toldReach).toBytes());
    }
  }

  private Message.Known known() {
    return Message.Known.in(rulebook);
  }

  private boolean isSuperseded() {
    return laterToken > fencingToken;
  }

  private boolean stopped() {
    return deposedBecause != null || refusal != null;
  }

  private void learn(Message.Version version) {
    if (lease != null && lease.pending.next() > version.notice()) {
      deposedBecause = "it learnt of version " + version.number() + " of the rules too late";
      return;
    }
    rulebook = version.addTo(rulebook);
    owesVersion = true;
    if (lease != null) {
      lease.pending.learn(rulebook);
    } else {
      requestAtMs = 0;
    }
  }

  private void assemble(Message.Grant grant) {
    // A later grant has a lower token if the log was restored in between.
    if (grant.fencingToken() != fencingToken) {
      fencingToken = grant.fencingToken();
      image = new ByteRope();
    }
    if (grant.offset() != image.size()) {
      return;
    }
    image.add(grant.bytes());
    if (image.size() < grant.total()) {
      requestAtMs = 0;
      return;
    }
    if (rulebook.version() < grant.version()) {
      return; // The versions are on their way, and the next request will be answered with no bytes.
    }
    var in = image.reader();
    image = new ByteRope();
    var pending = new PendingInstances(layout, owner, rulebook);
    PendingSnapshot.read(in, pending);
    byte[] blob = in.readBool() ? in.readBytes() : null;
    var shelved = new ShelvedSet(pending);
    if (in.hasMore()) {
      Format.SHELF.readHeader(in);
      shelved.load(in);
    }
    in.expectEnd();
    checkpoint = blob;
    var codec = new RecordCodec(pending);
    lease =
        new Lease(
            pending, shelved, codec, new ShelfCodec(pending, codec), pending.firstUndeclared());
  }

  private void write(Lease held, long nowMs) {
    var out = new ByteWriter();
    for (Report report : held.pending.cut()) {
      out.writeBytes(held.codec.encode(report));
    }
    held.shelved.cut(
        report -> {
          byte[] record = held.shelfCodec.encode(report);
          out.writeVarint(OwnerState.ABOUT_THE_SHELF + (long) record.length);
          out.writeRaw(record, 0, record.length);
        });
    pause.noteActivity(nowMs);
    long declared = held.pending.declaredBytes();
    wantsPromptAck |= window.isHalfUsed(declared);
    long end = outbox.add(out.toByteArray(), held.pending.firstUndeclared(), nowMs);
    window.written(end, declared, nowMs);
  }
}
