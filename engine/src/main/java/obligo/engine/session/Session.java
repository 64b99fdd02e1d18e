package obligo.engine.session;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import obligo.engine.parallel.Parallelism;
import obligo.protocol.Answers;
import obligo.protocol.Channel;
import obligo.protocol.Coverage;
import obligo.protocol.Frame;
import obligo.protocol.FrameCodec;
import org.jspecify.annotations.Nullable;

/** All that two monitors forget when either restarts. */
final class Session {
  /** A peer's credit. The stream beneath has its own bound on what is not acknowledged. */
  private static final int CREDIT_BYTES = 1 << 20;

  /** Two seconds, so that with the failover itself no verdict waits for five. */
  private static final int TURNS_TO_ASK_AGAIN = 10;

  private static final int LEAST_VOIDED_ROWS = 64;
  private static final int WEIGHED_BATCHES = 64;

  final int peer;
  final Channel channel;
  final Echoes echoes;

  /** The peer's last answer, which it may echo. */
  Frame.@Nullable Answer lastAnswer;

  final Witnesses witnesses = new Witnesses();

  /** What the peer has asked, by its numbers. */
  final Long2ObjectMap<IncomingBatch> incoming = new Long2ObjectLinkedOpenHashMap<>();

  /**
   * Batches that wait uncoded, for credit or for a worker. One that is cancelled meanwhile never
   * leaves.
   */
  private final SequencedSet<OutgoingBatch> unasked = new LinkedHashSet<>(0);

  private final boolean isWithAHub;
  private final SessionMeter meter;
  private final Parallelism parallelism;
  private final BitSet withUnasked;
  private final List<IncomingBatch> silent = new ArrayList<>();

  /** What waits for the node's {@linkplain Turns turn}, uncoded so that other frames can pass. */
  private final List<Consumer<Session>> deferred = new ArrayList<>();

  private long deferredRows;

  /** What a hub's predecessor had been asked, oldest first, and how many rows go in a turn. */
  private final List<OutgoingBatch> voided = new ArrayList<>(0);

  private long voidedRowsATurn;

  /** Of the batches that this monitor has asked. */
  final Followers followers = new Followers();

  /** How many of the peer's batches follow this monitor's watermark. */
  int following;

  /** It ends the next message, unless it is -1. */
  long watermark = -1;

  /** Whether a message has been read only in part. Any later one would follow a hole. */
  boolean isTorn;

  /** When its last message came. */
  long heardAtMs;

  long watermarkHeard = -1;

  /** The size of the messages that wait for a worker to decode them. */
  int undecodedBytes;

  /** It sets its peer's bit in {@code withUnasked} whenever a batch has to wait uncoded. */
  Session(
      int peer,
      boolean isWithAHub,
      Channel channel,
      SessionMeter meter,
      Parallelism parallelism,
      BitSet withUnasked) {
    this.withUnasked = withUnasked;
    this.parallelism = parallelism;
    this.isWithAHub = isWithAHub;
    this.meter = meter;
    this.peer = peer;
    this.channel = channel;
    echoes = new Echoes(channel);
  }

  boolean hasCredit() {
    return channel.unsentBytes() < CREDIT_BYTES;
  }

  /** A batch that was handed back just before a restart comes here twice, and leaves once. */
  void ask(OutgoingBatch batch) {
    if (batch.isCancelled || batch.hasLeft) {
      return;
    } else if (unasked.isEmpty() && hasRoomToAsk() && !parallelism.isOn()) {
      write(batch);
    } else {
      unasked.add(batch);
      synchronized (withUnasked) {
        withUnasked.set(peer);
      }
    }
  }

  private void write(OutgoingBatch batch) {
    int before = channel.unsentBytes();
    batch.writeTo(channel);
    meter.wroteObligations(batch.obligations, isWithAHub, channel.unsentBytes() - before);
  }

  void withdraw(OutgoingBatch batch) {
    unasked.remove(batch);
  }

  void answer(IncomingBatch batch, Answers answers) {
    if (batch.isCancelled()) {
      return;
    } else if (answers.matches().size() > 0 || !answers.gaps().isEmpty()) {
      batch.silence = null;
      int before = channel.unsentBytes();
      echoes.write(batch, answers);
      meter.wroteAnswer(batch.obligations, answers.matches(), channel.unsentBytes() - before);
      return;
    }
    if (!batch.isListed) {
      batch.isListed = true;
      silent.add(batch);
    }
    batch.silence = answers.coverage();
  }

  /** Keeps a frame of so many rows for {@link #release}, and returns the rows that are kept. */
  long defer(Consumer<Session> writing, int rows) {
    deferred.add(writing);
    deferredRows += rows;
    return deferredRows;
  }

  /** It rides on the next packet that leaves after all that waits for a turn. */
  void setFollowing(IncomingBatch batch, boolean follows) {
    if (deferred.isEmpty()) {
      writeFollow(batch, follows);
    } else {
      deferred.add(_ -> writeFollow(batch, follows));
    }
  }

  private void writeFollow(IncomingBatch batch, boolean follows) {
    echoes.flush();
    if (batch.silence != null) {
      // It may be what covers matches that were sent ahead.
      channel.write(new Frame.Answer(batch.id, Answers.silence(batch.silence)));
      batch.silence = null;
    }
    channel.write(new Frame.Follow(batch.id, follows));
  }

  /**
   * Asks these over the next turns, newest first. All owners ask a new hub at once for seconds of
   * work, and what is new would else wait behind that.
   */
  void askAgain(List<OutgoingBatch> batches) {
    voided.addAll(batches);
    long rows = batches.stream().mapToLong(batch -> batch.obligations.size()).sum();
    voidedRowsATurn = Math.max(LEAST_VOIDED_ROWS, Math.ceilDiv(rows, TURNS_TO_ASK_AGAIN));
  }

  long deferredRows() {
    return deferredRows;
  }

  /** The costly part of {@link #release}, which several sessions can do at once. */
  void writeDeferred() {
    deferred.forEach(writing -> writing.accept(this));
    deferred.clear();
    deferredRows = 0;
  }

  /** Writes what has waited for a turn. True if more waits for the next. */
  boolean release() {
    writeDeferred();
    for (long rows = 0; rows < voidedRowsATurn && !voided.isEmpty(); ) {
      OutgoingBatch batch = voided.removeLast();
      rows += batch.isCancelled ? 0 : batch.obligations.size();
      ask(batch);
    }
    return !voided.isEmpty();
  }

  boolean hasMessage() {
    return channel.hasMessage() || !unasked.isEmpty() || watermark >= 0 || hasSilence();
  }

  private boolean hasSilence() {
    while (!silent.isEmpty() && silent.getLast().silence == null) {
      silent.removeLast().isListed = false;
    }
    return !silent.isEmpty();
  }

  boolean hasUnasked() {
    return !unasked.isEmpty();
  }

  /** Whether {@link #writeAsks} has anything to do. */
  boolean canWriteAsks() {
    return !unasked.isEmpty() && hasRoomToAsk();
  }

  /** The rows of the first batches that wait, of which a backlog may have very many. */
  long unaskedRows() {
    return unasked.stream().limit(WEIGHED_BATCHES).mapToLong(it -> it.obligations.size()).sum();
  }

  /** It changes nothing but this session and its batches, so several sessions can do so at once. */
  void writeAsks() {
    while (canWriteAsks()) {
      write(unasked.removeFirst());
    }
  }

  byte[] takeMessage() {
    writeAsks();
    echoes.flush();
    writeSilence();
    if (watermark >= 0) {
      channel.write(new Frame.Watermark(watermark));
      watermark = -1;
    }
    int ofFrames = channel.unsentBytes();
    byte[] message = channel.takeMessage();
    if (isWithAHub) {
      meter.exchangedKeys(message.length - ofFrames);
    }
    return message;
  }

  /** Asking takes only half of the credit, so that a backlog of it does not hold up answers. */
  private boolean hasRoomToAsk() {
    return channel.unsentBytes() < CREDIT_BYTES / 2;
  }

  private void writeSilence() {
    silent.sort(Comparator.comparingLong(each -> each.id));
    Map<Coverage, LongList> byCoverage = new LinkedHashMap<>();
    for (IncomingBatch batch : silent) {
      if (batch.silence != null) {
        byCoverage.computeIfAbsent(batch.silence, _ -> new LongArrayList()).add(batch.id);
      }
      batch.silence = null;
      batch.isListed = false;
    }
    silent.clear();
    byCoverage.forEach(
        (coverage, batches) -> {
          for (int from = 0; from < batches.size(); from += FrameCodec.MOST_SILENT) {
            int to = Math.min(batches.size(), from + FrameCodec.MOST_SILENT);
            channel.write(new Frame.Silence(batches.subList(from, to), coverage));
          }
        });
  }
}
