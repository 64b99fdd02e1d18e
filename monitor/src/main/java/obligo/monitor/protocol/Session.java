package obligo.monitor.protocol;

import java.util.ArrayList;
import java.util.List;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.monitor.protocol.MessageModel.Field;
import obligo.monitor.protocol.MessageModel.Flag;
import obligo.monitor.time.FlushPolicy;
import obligo.verdicts.coding.Coder;

/** All that two monitors have to say to each other. It starts afresh when either restarts. */
public final class Session {
  private static final int VERSION_CHECK_BITS = 31;

  /** How long news that no verdict waits for may wait for a message to ride in. */
  private static final int LAZY_MS = 900;

  /** A peer that is crowded keeps saying so. One that has not for so long may be gone. */
  private static final int CROWDING_LASTS_MS = 5_000;

  /** A full peer whose watermark has not moved for so long is waiting for a ledger. */
  private static final int STALLED_AFTER_MS = 2_000;

  /** Unless an asker is running out, its credit is raised only by this factor, and so seldom. */
  private static final int LEAST_RAISE = 4;

  private final Sessions all;
  private final int peer;
  private final int peerShard;
  private final FlushPolicy policy;
  private final Asker asker;
  private Answerer answerer;
  private MessageCodec out;
  private MessageCodec in;
  private long written;
  private long toldConsumed;
  private long heardConsumed;
  private long toldAsked;
  private int toldVersion = 1;
  private long dueMs = Long.MAX_VALUE;

  /**
   * Whether a message has been read only in part. It says nothing more until it restarts, since its
   * next watermark would vouch for obligations that it never took.
   */
  private boolean isSpoiled;

  private final List<Notices.Lease> leases = new ArrayList<>();
  private long lowWatermark = Notices.NO_LOW_WATERMARK;
  private long ended = -1;
  private boolean anyClosed;
  private long endedOriginMs = Long.MAX_VALUE;
  private Crowding crowding = Crowding.NONE;
  private long heardAtMs;

  // While the peer is full: its lowest watermark, and since when it has been that.
  private long fullAtEpoch;
  private long fullSinceMs = Long.MAX_VALUE;

  private Notices toldNotices = Notices.NONE;
  private Notices heardNotices = Notices.NONE;

  Session(Sessions all, int peer, int peerShard) {
    this.peerShard = peerShard;
    this.all = all;
    this.peer = peer;
    policy = all.policy();
    asker =
        new Asker(
            this,
            policy,
            all.gaps(),
            all.fingerprintBits(),
            all.spareBitsFor(peer),
            new Credit(all.assumedCredit()));
    answerer = all.newAnswerer(this);
    out = all.newCodec(peer);
    in = all.newCodec(all.self());
  }

  public int peer() {
    return peer;
  }

  /** The {@link Shard} at the other end. */
  public int peerShard() {
    return peerShard;
  }

  public Asker asker() {
    return asker;
  }

  /** It is replaced when the session restarts. */
  public Answerer answerer() {
    return answerer;
  }

  public void tell(Notices.Lease lease) {
    leases.add(lease);
    sendBy(policy.soonMs());
  }

  public void tellLowWatermark(long epoch) {
    lowWatermark = epoch;
    sendLazily();
  }

  /** A node is in no hurry to hear how far the others have come. */
  public void tellLowWatermark(long epoch, long endedAnywhere) {
    ended = Math.max(ended, endedAnywhere);
    tellLowWatermark(epoch);
  }

  /** See {@link Notices#ended}. */
  public void tellEnded(long epoch, boolean closed) {
    if (epoch > ended || closed != anyClosed) {
      ended = Math.max(ended, epoch);
      anyClosed = closed;
      endedOriginMs = Math.min(endedOriginMs, policy.originMs());
      sendBy(policy.deadlineMs(FlushPolicy.Leg.ANSWER, endedOriginMs));
    }
  }

  void tell(Crowding now) {
    if (now != Crowding.NONE || crowding != Crowding.NONE || toldNotices.credit() == Credit.STOP) {
      crowding = now;
      sendBy(policy.soonMs());
    }
  }

  Crowding heardCrowding() {
    return policy.nowMs() - heardAtMs > CROWDING_LASTS_MS ? Crowding.NONE : heardNotices.crowding();
  }

  /**
   * Whether the peer is full, and will free no room until a silent ledger is back. To wait for that
   * would hold up the rules that do not need it. A hub that has room itself speaks for a full node
   * that has not stalled, and only the owners' stop protects that node.
   */
  boolean isPeerStalled() {
    return heardCrowding() == Crowding.FULL
        && policy.nowMs() - fullSinceMs >= STALLED_AFTER_MS
        && (peerIsNode() || heardNotices.credit() <= Credit.HUB_IS_FULL);
  }

  /** Whether the peer's owner has said that it is behind. */
  boolean peerHasBacklog() {
    return heardNotices.ownerLag() > 0;
  }

  /** How many obligations it has read and has yet to acknowledge. */
  long unacknowledged() {
    return answerer.asked() - toldAsked;
  }

  /** Its asker has used up its credit. More comes only once the peer has read what was asked. */
  void lacksCredit() {
    all.lacksCredit(this);
    if (asker.hasUnsent()) {
      sendBy(policy.nowMs());
    }
  }

  void sendBy(long timeMs) {
    if (timeMs < dueMs) {
      dueMs = timeMs;
      all.sendBy(peer, timeMs);
    }
  }

  void sendBeforeReadingMore() {
    sendBy(policy.nowMs());
    all.countCallToWrite();
  }

  void sendLazily() {
    sendBy(policy.nowMs() + LAZY_MS);
  }

  void lateMatch(String what) {
    all.lateMatch(what + ", from participant " + peer);
  }

  long messagesWritten() {
    return written;
  }

  boolean peerIsNode() {
    return all.isNode(peer);
  }

  boolean selfIsNode() {
    return all.isNode(all.self());
  }

  boolean hasMessage() {
    return dueMs != Long.MAX_VALUE && !isSpoiled;
  }

  long dueMs() {
    return dueMs;
  }

  /**
   * Whether this book has the version of the rules that a message needs. After a restore, one end
   * may for a moment have an undone version of the same number.
   */
  static boolean canBeRead(byte[] message, Rulebook rulebook) {
    return codeVersion(Coder.reader(message), 0, rulebook);
  }

  /**
   * It has no odds, so that a reader can look at it without learning anything. 0 stands for none.
   * Returns whether the book has it.
   */
  private static boolean codeVersion(Coder coder, int version, Rulebook rulebook) {
    // The first of these two bits is left for the multiplexer.
    if (coder.raw(2, version > 0 ? 1 : 0) == 0) {
      return true;
    }
    int number = (int) coder.raw(Integer.SIZE - 1, version);
    boolean isKnown = number >= 1 && number <= rulebook.version();
    long check = isKnown ? rulebook.version(number).id() >>> (Long.SIZE - VERSION_CHECK_BITS) : 0;
    return coder.raw(VERSION_CHECK_BITS, check) == check && isKnown;
  }

  byte[] write() {
    dueMs = Long.MAX_VALUE;
    Coder coder = Coder.writer();
    out.model.begin(coder);
    out.model.reportTo(all.listenerFor(peer));
    codeVersion(coder, asker.version() > toldVersion ? asker.version() : 0, all.rulebook());
    toldVersion = asker.version();
    out.model.number(Field.CONSUMED, answerer.consumed() - toldConsumed);
    toldConsumed = answerer.consumed();
    var notices =
        new Notices(
            List.copyOf(leases),
            lowWatermark,
            ended,
            anyClosed,
            all.ownerLag(),
            crowding,
            nextCredit());
    toldAsked = answerer.asked();
    Notices before = toldNotices;
    toldNotices = notices.code(out.model, before, all.participants());
    if (toldNotices.ended() != before.ended()) {
      out.codeOrigin(Field.ENDED_AGE, endedOriginMs, policy);
    }
    endedOriginMs = Long.MAX_VALUE;
    out.codeOrigin(Field.ASK_AGE, Math.min(asker.originMs(), answerer.feedOriginMs()), policy);
    leases.clear();
    lowWatermark = Notices.NO_LOW_WATERMARK;
    out.watermarks.code(answerer.served());
    out.feeds.beginMessage();
    int work = 0;
    boolean answers = answerer.hasAnythingOpen();
    if (out.model.flag(Flag.HAS_ANSWERS, 0, answers && answerer.mayWrite())) {
      work += answerer.write(out);
    } else if (answers) {
      sendBy(policy.nowMs() + policy.epochMs() / 4);
    }
    work += asker.write(out);
    written++;
    asker.release(); // Those that were cancelled have left their credit unused.
    all.countWork(work);
    return coder.finish();
  }

  /** Acts on a message. The {@linkplain #canBeRead version that it needs} must be known. */
  void read(byte[] message) {
    try {
      decodeAndApply(message);
    } catch (BadInput malformed) {
      isSpoiled = true;
      throw malformed;
    }
  }

  private void decodeAndApply(byte[] message) {
    Coder coder = Coder.reader(message);
    codeVersion(coder, 0, all.rulebook());
    in.model.begin(coder);
    heardConsumed += in.model.number(Field.CONSUMED, 0);
    in.model.require(heardConsumed <= written, "more is acknowledged than was sent");
    asker.consumed(heardConsumed);
    Notices before = heardNotices;
    heardNotices = Notices.NONE.code(in.model, before, all.participants());
    heardAtMs = policy.nowMs();
    asker.credit().grant(heardNotices.credit());
    if (heardNotices.ended() != before.ended()) {
      policy.setOrigin(in.codeOrigin(Field.ENDED_AGE, 0, policy));
    }
    all.noticed(this, heardNotices);
    long askOriginMs = in.codeOrigin(Field.ASK_AGE, 0, policy);
    asker.setServed(in.watermarks.code(asker.served()));
    in.feeds.beginMessage();
    int work = 0;
    if (in.model.flag(Flag.HAS_ANSWERS, 0, false)) {
      work += asker.read(in, heardConsumed, askOriginMs);
    }
    followFullPeer();
    policy.setOrigin(askOriginMs);
    long askedBefore = answerer.asked();
    work += answerer.read(in);
    all.countRead(answerer.asked() - askedBefore);
    acknowledgeIfAwaited();
    asker.release();
    all.admitted(answerer);
    coder.expectEnd();
    all.countWork(work);
  }

  private void followFullPeer() {
    if (heardNotices.crowding() != Crowding.FULL) {
      fullSinceMs = Long.MAX_VALUE;
    } else if (fullSinceMs == Long.MAX_VALUE || asker.watermarks().lowest() != fullAtEpoch) {
      fullAtEpoch = asker.watermarks().lowest();
      fullSinceMs = policy.nowMs();
    }
  }

  private int nextCredit() {
    long room = all.grants().roomFor(this);
    // To stop a hub would also stop the owners that ask little through it.
    if (room == 0 && peerIsNode() && all.grants().isOverfull()) {
      return Credit.STOP;
    }
    if (room == 0 && !selfIsNode() && all.grants().isFull()) {
      return Credit.HUB_IS_FULL;
    }
    int credit = Integer.highestOneBit(Math.clamp(room, Credit.LEAST, Integer.MAX_VALUE));
    int told = toldNotices.credit();
    return credit > told && credit / LEAST_RAISE < told && !isPeerRunningOut() ? told : credit;
  }

  private boolean isPeerRunningOut() {
    return unacknowledged() >= Math.max(Credit.LEAST, toldNotices.credit()) / 2;
  }

  private void acknowledgeIfAwaited() {
    if (!isPeerRunningOut()) {
      return;
    }
    if (all.grants().roomFor(this) > 0) {
      sendBy(policy.nowMs());
    } else {
      sendLazily();
    }
  }

  void restart() {
    isSpoiled = false;
    answerer.close();
    answerer = all.newAnswerer(this);
    out = all.newCodec(peer);
    in = all.newCodec(all.self());
    written = 0;
    toldConsumed = 0;
    heardConsumed = 0;
    toldAsked = 0;
    toldVersion = 1;
    toldNotices = Notices.NONE;
    heardNotices = Notices.NONE;
    dueMs = Long.MAX_VALUE;
    policy.setUrgent();
    if (!leases.isEmpty() || lowWatermark != Notices.NO_LOW_WATERMARK || ended >= 0 || anyClosed) {
      sendBy(policy.soonMs());
    }
    asker.restart();
  }
}
