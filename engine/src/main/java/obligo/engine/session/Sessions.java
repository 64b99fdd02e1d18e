package obligo.engine.session;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import obligo.engine.parallel.Parallelism;
import obligo.engine.parallel.Workers;
import obligo.language.Trigger;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.planner.Plan;
import obligo.protocol.Answerer;
import obligo.protocol.Answers;
import obligo.protocol.Channel;
import obligo.protocol.Coverage;
import obligo.protocol.Fingerprints;
import obligo.protocol.Frame;
import obligo.protocol.Lasting;
import obligo.protocol.Matches;
import obligo.protocol.Notice;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.protocol.Vocabularies;
import obligo.protocol.Vocabulary;
import obligo.transport.Address;
import obligo.transport.Transport;
import obligo.transport.Wire;
import org.jspecify.annotations.Nullable;

/**
 * One monitor's sessions with all participants. That with itself goes through a queue, with no
 * codec. In each step, call {@link #deliver}, do the work, and call {@link #flush}.
 *
 * <p>At a busy node or hub, workers decode messages and encode obligations and what has waited for
 * a turn, each for sessions of its own.
 */
public final class Sessions implements Peers {
  /** The monitor that the sessions serve. */
  public interface Host extends Answerer {
    void notice(int peer, Notice notice);

    /** Whether a batch that this monitor asks has no time to wait for company. */
    default boolean isUrgent(Obligations batch) {
      return false;
    }

    /** While false, messages stay unread, which uses up the credit of those who send them. */
    default boolean hasRoom() {
      return true;
    }

    /** Whether this step may read further messages. The rest are read by the next, in order. */
    default boolean hasTime() {
      return true;
    }

    /** How many rows a restarted node is asked again in one go. */
    default int rowsAskedAgainAtOnce() {
      return Integer.MAX_VALUE;
    }

    default void lasting(int peer, Lasting frame) {
      throw new BadInput("Only nodes keep lasting obligations");
    }

    /** The peer has forgotten every notice. Obligations have been asked again already. */
    void restarted(int peer);

    void logMessage(Address from, byte[] message);

    /** A packet is leaving for this peer, and can take messages for the verdict log along. */
    void enclose(int peer, Consumer<byte[]> logMessages);
  }

  /** A peer whose answer is so many epochs old counts as behind. */
  private static final int BEHIND_EPOCHS = 32;

  /** A backlog comes in bursts, which are less than this apart. */
  private static final int BACKLOG_MS = 3_000;

  /** A hub that has relayed within two turns is expected to do so in the next round. */
  private static final int LATELY_MS = 450;

  private static final int FEW_HUBS = 4;

  /** Messages gather for the workers up to this size, before the host is asked for room again. */
  private static final int MOST_UNDECODED_BYTES = 1 << 17;

  private static final List<OutgoingBatch> NO_BATCHES = List.of();
  private static final long NO_NEWS = Long.MAX_VALUE;

  /** A peer that has not spelt its keys by then is late, and is not expected any more. */
  private static final int SPELLING_MS = 100;

  private final Layout layout;
  private final int self;
  private final Host host;
  private final SessionMeter meter;
  private final Fingerprints fingerprints;
  private final Vocabularies vocabularies = new Vocabularies();
  private final Transport transport;
  private final @Nullable Session[] sessions;
  private final Long2ObjectMap<OutgoingBatch> outgoing = new Long2ObjectLinkedOpenHashMap<>();
  private final Queue<Frame> toSelf = new ArrayDeque<>();
  private final HandedBack handedBack = new HandedBack();

  /** Batches are numbered for each peer, so that an answer names its batch in a few bits. */
  private final long[] nextBatch;

  /** The peers whose messages wait for keys, or within {@link #deliver} for the workers. */
  private final BitSet holding = new BitSet();

  /** The peers for whom batches may wait uncoded. Most steps have something for only a few. */
  private final BitSet withUnasked = new BitSet();

  private final SilentHubs silentHubs;
  private final Turns turns;
  private final Pacing pacing;
  private final ThinFlows flows;
  private final Reasking reasking;
  private final HeldCalls heldCalls = new HeldCalls();
  private Parallelism parallelism = new Parallelism(Workers.NONE);
  private int undecodedBytes;
  private boolean hasUnread;
  private long falseMatches;
  private long matchesHeard;
  private long backlogUntilMs = Long.MIN_VALUE;
  private long oldestNews = NO_NEWS;
  private long relayedAtMs = Long.MIN_VALUE;
  private int lanes;
  private long nowMs;

  public Sessions(
      Layout layout,
      int self,
      Wire wire,
      Host host,
      Fingerprints fingerprints,
      SessionMeter meter) {
    this.meter = meter;
    this.fingerprints = fingerprints;
    this.layout = layout;
    this.self = self;
    this.host = host;
    sessions = new Session[layout.capacityWithLanes()];
    nextBatch = new long[sessions.length];
    turns = new Turns(self);
    flows = new ThinFlows(layout);
    silentHubs = new SilentHubs(layout);
    reasking = new Reasking(host.rowsAskedAgainAtOnce());
    transport = new Transport(layout, self, wire, new Streams());
    pacing = new Pacing(layout, self, turns, transport, this::with);
  }

  /** Learns that of a version of the rules, which makes obligations cheaper to send. */
  public void add(Supplier<Vocabulary> vocabulary) {
    vocabularies.add(vocabulary);
  }

  /** It comes before the first step. */
  public void useWorkers(Parallelism ofTheMonitor) {
    parallelism = ofTheMonitor;
  }

  /**
   * Runs a settler and an owner at once. The sessions belong to the settler meanwhile, which
   * replies as usual. The owner may choose routes, and what it asks or cancels waits for the end.
   */
  public void runBeside(Parallelism.Task settler, Parallelism.Task owner) {
    heldCalls.during(() -> parallelism.runAll(List.of(settler, owner)));
  }

  public Transport transport() {
    return transport;
  }

  /** Acts on all that has arrived. */
  public void deliver(long timeMs) {
    nowMs = timeMs;
    boolean wasFull;
    do {
      hasUnread = transport.deliver(nowMs, () -> host.hasTime() && !isFullOfUndecoded());
      wasFull = isFullOfUndecoded();
      // Not from within the transport: a hub's message may restart the stream that it is reading.
      readHeld();
    } while (wasFull && host.hasTime());
    hasUnread |= wasFull;
    if (layout.isHub(self) && !layout.isLane(self)) {
      reviewRelays();
    }
    reasking.release(nowMs, this::askForTheRest);
    handedBack.release(nowMs, this::askForTheRest);
    deliverToSelf();
  }

  private boolean isFullOfUndecoded() {
    return undecodedBytes >= MOST_UNDECODED_BYTES;
  }

  private void readHeld() {
    if (undecodedBytes > 0) {
      undecodedBytes = 0;
      List<Session> withMessages = holding.stream().mapToObj(this::with).toList();
      withMessages.forEach(session -> session.channel.guessKeys(nowMs));
      parallelism.forEach(
          withMessages,
          session -> session.undecodedBytes,
          session -> {
            session.undecodedBytes = 0;
            session.channel.decodeAhead();
          });
    }
    for (int peer = holding.nextSetBit(0); peer >= 0; peer = holding.nextSetBit(peer + 1)) {
      try {
        read(peer);
      } catch (BadInput malformed) {
        holding.clear(peer);
        transport.spoil(peer, String.valueOf(malformed.getMessage()), nowMs);
      }
    }
  }

  private void askForTheRest(OutgoingBatch asked) {
    if (asked.isCancelled || asked.hasLeft) {
      return;
    } else if (asked.peer == self) {
      asked.hasLeft = true;
      toSelf.add(asked.ask());
    } else {
      sendWithin(asked.peer, 0, 0, session -> session.ask(asked));
    }
  }

  /** Acts on what this monitor has sent itself, and on whatever that makes it send. */
  public void deliverToSelf() {
    while (!toSelf.isEmpty()) {
      take(self, toSelf.remove());
    }
  }

  private void writeAsksAtOnce() {
    List<Session> asking = withUnasked.stream().mapToObj(this::with).toList();
    parallelism.forEach(
        asking.stream().filter(Session::canWriteAsks).toList(),
        Session::unaskedRows,
        Session::writeAsks);
    asking.forEach(session -> withUnasked.set(session.peer, session.hasUnasked()));
  }

  /** Sends what is due, and returns when to take the next step. */
  public long flush() {
    long turnMs = pacing.releaseTurns(nowMs, parallelism);
    if (parallelism.isOn()) {
      writeAsksAtOnce();
    }
    long dueMs = Math.min(turnMs, transport.flush(nowMs, nowMs));
    for (int peer = holding.nextSetBit(0); peer >= 0; peer = holding.nextSetBit(peer + 1)) {
      dueMs = Math.min(dueMs, with(peer).channel.dueMs());
    }
    dueMs = Math.min(dueMs, handedBack.dueMs());
    return toSelf.isEmpty() && !hasUnread ? Math.min(dueMs, reasking.dueMs()) : nowMs;
  }

  /** While it is hasty, this node has a turn in every epoch, for up to twice the packets. */
  public void setHasty(boolean isHasty) {
    turns.setHasty(isHasty);
  }

  /** Notes that this node has dealt with all epochs before one, which may give it its turn. */
  public void reach(long epoch) {
    turns.reach(epoch, nowMs, node -> transport.sendBy(node, nowMs));
    var _ = pacing.releaseTurns(nowMs, parallelism);
  }

  /** From a version with a rule that no event triggers, hubs must hear at once of ended epochs. */
  public void addPlan(Plan plan) {
    if (plan.ruleSet().rules().stream()
        .anyMatch(it -> !(it.trigger() instanceof Trigger.OnEvent))) {
      IntStream hubs = IntStream.range(layout.nodes(), layout.participants());
      pacing.awaitEnds(hubs.filter(hub -> hub != self && sessions[hub] != null).toArray(), nowMs);
    }
  }

  public void notify(int peer, Notice notice) {
    if (peer == self) {
      toSelf.add(notice);
    } else {
      pacing.send(peer, notice, nowMs);
    }
  }

  /**
   * An owner's own hub is written to anyway. A key's own hub has mostly had the key from others, so
   * there it takes a third of the bits.
   */
  @Override
  public int routeTo(int node, long keyHigh) {
    // A closed node sends hubs no packets that a thin flow could ride on.
    if (node == self || !flows.isThin(node) || turns.areOver()) {
      return node;
    }
    int ofKey = routerOf(keyHigh, layout);
    Session session = sessions[ofKey]; // It makes none, since several workers may be here.
    if (session != null && session.channel.guessesKeys()) {
      return ofKey;
    }
    int ofAHub = Math.max(1, lanes);
    return flows.isWide()
        ? layout.router(layout.partitionOf(hubNear(node)) * ofAHub + node % ofAHub, lanes)
        : layout.hubOf(self);
  }

  /** What has been asked already stays with the routers that have it. */
  public void setLanes(int count) {
    lanes = count;
  }

  @Override
  public int lanes() {
    return lanes;
  }

  /**
   * The hubs stand in a square, and this one is in the owner's column and the node's row, which is
   * mostly of the node's site. So either deals with only about the root of their number.
   */
  private int hubNear(int node) {
    int width = (int) Math.sqrt(layout.partitions());
    int partition = layout.partitionOf(node) / width * width + layout.partitionOf(self) % width;
    boolean savesPackets = layout.partitions() > FEW_HUBS && partition < layout.partitions();
    return savesPackets ? layout.hub(partition) : layout.hubOf(node);
  }

  @Override
  public Inquiry ask(int participant, Obligations batch, Listener listener) {
    if (heldCalls.isHolding()) {
      return heldCalls.hold(() -> ask(participant, batch, listener));
    } else if (turns.areOver() || host.isUrgent(batch)) {
      batch.setUrgent();
    } else if (turns.hasStalled(nowMs)) {
      batch.setOverdue();
    }
    noteAge(turns.areOver() ? 0 : turns.present() - batch.lastEpoch());
    if (participant != self && !layout.isHub(self)) {
      flows.count(batch, nowMs);
      meter.asked(batch);
    }
    return send(open(participant, batch, listener), pacing.ofBatch(participant, batch));
  }

  /** A thin flow goes through its node's own hub, unless the node writes to this one anyway. */
  @Override
  public Inquiry forward(int node, Obligations batch, Listener listener) {
    int relay = layout.hubOf(node);
    flows.count(batch, nowMs);
    boolean mayWait = !batch.isUrgent() && !batch.isPatient() && !host.isUrgent(batch);
    if (relay == self || !mayWait || !flows.isWorthRelaying(node)) {
      return ask(node, batch, listener);
    }
    OutgoingBatch asked = open(silentHubs.contains(relay) ? node : relay, batch, listener);
    asked.relay = relay;
    relayedAtMs = nowMs;
    return send(asked, 0);
  }

  @Override
  public int relayWaitMs() {
    return relayedAtMs > nowMs - LATELY_MS ? Pacing.RELAYED_ASK_MS + Pacing.RELAYED_ANSWER_MS : 0;
  }

  private OutgoingBatch open(int peer, Obligations batch, Listener listener) {
    boolean isOfARouter = layout.isHub(peer) && !pacing.areHubs(peer);
    var asked =
        new OutgoingBatch(nextBatch[peer]++, peer, isOfARouter, batch, listener, turns.present());
    outgoing.put(keyOf(peer, asked.id()), asked);
    return asked;
  }

  private Inquiry send(OutgoingBatch asked, int waitMs) {
    if (asked.peer == self) {
      asked.hasLeft = true;
      toSelf.add(asked.ask());
    } else {
      Obligations batch = asked.obligations;
      sendWithin(
          asked.peer, batch.isOverdue() ? 0 : waitMs, batch.size(), session -> session.ask(asked));
    }
    return () -> heldCalls.make(() -> cancel(asked));
  }

  /** Asks the nodes of a silent hub directly, until it is back. */
  private void reviewRelays() {
    boolean hasChanged = silentHubs.review(hub -> transport.silenceMs(hub, nowMs), nowMs);
    for (OutgoingBatch asked : hasChanged ? List.copyOf(outgoing.values()) : NO_BATCHES) {
      if (asked.relay != OutgoingBatch.NO_RELAY) {
        int peer = silentHubs.contains(asked.relay) ? asked.obligations.nodes()[0] : asked.relay;
        if (peer != asked.peer) {
          askAgainWhole(asked, peer);
        }
      }
    }
  }

  private void cancel(OutgoingBatch asked) {
    asked.isCancelled = true;
    if (asked.peer != self) {
      // Its instances may have been decidable sooner, by an answer to the last turn.
      boolean awaitsARound = layout.isHub(asked.peer) && asked.answeredThrough < turns.lastEpoch();
      oldestNews =
          Math.min(oldestNews, awaitsARound ? turns.lastEpoch() - 1 : (turns.present() - 1) & -2);
    }
    asked.stopFollowing();
    if (outgoing.remove(keyOf(asked.peer, asked.id())) == null) {
      return;
    } else if (!asked.hasLeft) {
      with(asked.peer).withdraw(asked);
    } else {
      send(asked.peer, new Frame.Cancel(asked.id()), Pacing.CANCEL_WAIT_MS);
      if (asked.peer != self && !layout.isHub(asked.peer)) {
        with(asked.peer).witnesses.noteCancelled(asked.id(), asked.sent(), nowMs);
      }
    }
  }

  /**
   * The first epoch of which peers have told since the last call, by estimate; or the greatest
   * long.
   */
  public long takeOldestNews() {
    long oldest = oldestNews;
    oldestNews = NO_NEWS;
    return oldest;
  }

  /** A running count, of its own settler's too. */
  public long matchesHeard() {
    return matchesHeard;
  }

  /** How many messages have had matches for other keys than were asked, or may have had. */
  public long falseMatches() {
    return falseMatches;
  }

  @Override
  public boolean haveAllSpokenSince(long timeMs) {
    for (int peer = 0; peer < sessions.length; peer++) {
      Session session = sessions[peer];
      if (session == null
          ? peer < layout.nodes()
          : session.heardAtMs < timeMs && !layout.isHub(peer)) {
        return false;
      }
    }
    return true;
  }

  /** Who has asked a batch that these sessions gave their host. */
  public int askerOf(Answerer.Reply reply) {
    return ((IncomingBatch) reply).asker();
  }

  /** Notes how many epochs ago the windows of a new batch ended. */
  public void noteAge(long epochs) {
    backlogUntilMs = epochs > BEHIND_EPOCHS ? nowMs + BACKLOG_MS : backlogUntilMs;
  }

  /** Whether it has just dealt with obligations that were due seconds ago. */
  public boolean hasHadABacklogLately() {
    return nowMs < backlogUntilMs;
  }

  @Override
  public boolean hasHandedBack(long epochs) {
    return handedBack.anyReaches(turns.present() + epochs);
  }

  @Override
  public boolean isMoreComing() {
    return holding.stream().anyMatch(peer -> nowMs - with(peer).heardAtMs < SPELLING_MS);
  }

  @Override
  public boolean hasCredit(int participant) {
    if (heldCalls.isHolding()) {
      throw new IllegalStateException("The settler is using the credit");
    } else if (parallelism.isOn()) {
      with(participant).writeAsks(); // Only bytes use up credit.
    }
    return with(participant).hasCredit();
  }

  private Session with(int peer) {
    Session session = sessions[peer];
    if (session == null) {
      var channel = new Channel(layout, self, peer, fingerprints, vocabularies);
      session = new Session(peer, layout.isHub(peer), channel, meter, parallelism, withUnasked);
      sessions[peer] = session;
    }
    return session;
  }

  private long keyOf(int peer, long batch) {
    return batch * sessions.length + peer;
  }

  public void send(int peer, Frame frame) {
    send(peer, frame, 0);
  }

  private void send(int peer, Frame frame, int waitMs) {
    if (peer == self) {
      toSelf.add(frame);
    } else {
      sendWithin(peer, waitMs, 0, session -> session.channel.write(frame));
    }
  }

  /** Sends an answer. {@code told} is how far the batch's last went, or null if it is the first. */
  void answer(Session session, IncomingBatch batch, Answers answers, @Nullable Coverage told) {
    if (session.peer == self) {
      toSelf.add(new Frame.Answer(batch.id, answers));
    } else {
      int waitMs = pacing.ofAnswer(session.peer, batch, answers, told);
      sendWithin(session.peer, waitMs, answers.matches().size(), own -> own.answer(batch, answers));
    }
  }

  void setFollowing(Session session, IncomingBatch batch, boolean follows) {
    if (session.peer == self) {
      toSelf.add(new Frame.Follow(batch.id, follows));
    } else {
      session.setFollowing(batch, follows);
    }
  }

  Answerer.Watermark watermarkOf(Session session) {
    return new WatermarkOf(this, session);
  }

  private record WatermarkOf(Sessions sessions, Session session) implements Answerer.Watermark {
    @Override
    public boolean raise(long through) {
      if (session.following == 0) {
        return false;
      } else if (session.peer == sessions.self) {
        sessions.toSelf.add(new Frame.Watermark(through));
      } else {
        int waitMs = sessions.pacing.forATurn(session.peer);
        sessions.sendWithin(session.peer, waitMs, 0, own -> own.watermark = through);
      }
      return true;
    }
  }

  /** A hub's own rules cannot forget what its router has told them. */
  boolean isOfThisHub(Session session) {
    return session.peer == self && layout.isHub(self);
  }

  void handBack(Session session, IncomingBatch batch, Answers last) {
    List<Frame> frames = List.of(new Frame.Answer(batch.id, last), new Frame.HandBack(batch.id));
    if (session.peer == self) {
      toSelf.addAll(frames);
      return;
    }
    sendWithin(
        session.peer,
        batch.waitMs,
        last.matches().size(),
        own -> {
          batch.silence = null;
          own.echoes.flush();
          frames.forEach(own.channel::write);
        });
  }

  /** Has a frame with so many rows leave within this time. */
  private void sendWithin(int peer, int waitMs, int rows, Consumer<Session> writing) {
    pacing.sendWithin(peer, waitMs, rows, nowMs, writing);
  }

  /** Acts on each message of a peer whose keys are known. */
  private void read(int peer) {
    Session session = with(peer);
    Channel channel = session.channel;
    if (session.isTorn) {
      throw new BadInput("An earlier message was malformed");
    }
    session.isTorn = true;
    for (var message = channel.next(nowMs); message != null; message = channel.next(nowMs)) {
      LongSet doubted = session.witnesses.doubted(message, id -> rowsAsked(peer, id), nowMs);
      falseMatches += doubted.isEmpty() ? 0 : 1;
      doubted.forEach(id -> askAgainWhole(outgoing.get(keyOf(peer, id)), peer));
      message.frames().forEach(frame -> take(peer, frame));
    }
    session.isTorn = false;
    holding.set(peer, channel.holdsAny());
    if (channel.hasReply()) {
      transport.sendBy(peer, nowMs);
    }
  }

  private Witnesses.@Nullable Sent rowsAsked(int peer, long id) {
    OutgoingBatch asked = outgoing.get(keyOf(peer, id));
    return asked == null ? null : asked.sent();
  }

  /** What a node has answered so far stands, as it would if the node had restarted. */
  private void askAgainWhole(@Nullable OutgoingBatch asked, int peer) {
    if (asked != null) {
      cancel(asked);
      asked.peer = peer;
      asked.renumber(nextBatch[peer]++);
      outgoing.put(keyOf(peer, asked.id()), asked);
      sendWithin(peer, 0, 0, session -> session.ask(asked));
    }
  }

  private void take(int peer, Frame frame) {
    switch (frame) {
      case Frame.Ask ask -> {
        noteInTouch(peer);
        accept(peer, ask);
      }
      case Frame.Cancel cancel -> {
        IncomingBatch cancelled = with(peer).incoming.remove(cancel.batch());
        if (cancelled != null) {
          cancelled.cancel();
        }
      }
      case Frame.Answer answer -> {
        if (answer.answers().matches().hasKeys()) {
          noteInTouch(peer);
        }
        with(peer).lastAnswer =
            answer.answers().matches().size() <= Echoes.MOST_MATCHES ? answer : null;
        take(peer, answer.batch(), answer.answers());
      }
      case Frame.Echo echo -> takeEchoes(peer, echo.batches());
      case Frame.HandBack handBack -> {
        OutgoingBatch asked = outgoing.get(keyOf(peer, handBack.batch()));
        if (asked != null) {
          asked.hasLeft = false;
          asked.listener.handedBack();
          handedBack.add(asked, nowMs);
        }
      }
      case Frame.Silence silence -> {
        var answers = new Answers(new Matches(), List.of(), silence.coverage());
        silence.batches().forEach(batch -> take(peer, batch, answers));
      }
      case Frame.Follow follow -> {
        OutgoingBatch asked = outgoing.get(keyOf(peer, follow.batch()));
        if (asked != null && follow.follows()) {
          asked.follow(with(peer).followers);
        } else if (asked != null) {
          asked.stopFollowing();
        }
      }
      case Frame.Watermark watermark -> {
        oldestNews = Math.min(oldestNews, peer == self ? NO_NEWS : with(peer).watermarkHeard + 1);
        with(peer).watermarkHeard = watermark.through();
        with(peer).followers.raise(watermark.through());
      }
      case Lasting lasting -> {
        oldestNews = -1;
        host.lasting(peer, lasting);
      }
      case Notice notice -> host.notice(peer, notice);
    }
  }

  private void noteInTouch(int peer) {
    if (layout.isHub(self) && !layout.isHub(peer) && layout.hubOf(peer) != self) {
      flows.noteInTouch(peer);
    }
  }

  private void take(int peer, long batch, Answers answers) {
    OutgoingBatch asked = outgoing.get(keyOf(peer, batch));
    if (asked != null && asked.peer == peer) {
      oldestNews = Math.min(oldestNews, peer == self ? NO_NEWS : asked.oldestNewsIn(answers));
      if (asked.getsNoFurtherThan(answers, turns.present() - BEHIND_EPOCHS)) {
        backlogUntilMs = nowMs + BACKLOG_MS;
      }
      matchesHeard += answers.matches().size();
      asked.take(answers, meter);
      if (answers.isLast()) {
        asked.stopFollowing();
        outgoing.remove(keyOf(peer, batch));
      }
    }
  }

  private void takeEchoes(int peer, int batches) {
    Frame.Answer model = with(peer).lastAnswer;
    if (model == null) {
      throw new BadInput("An echo follows no answer");
    }
    for (long batch = model.batch() + 1; batch <= model.batch() + batches; batch++) {
      OutgoingBatch asked = outgoing.get(keyOf(peer, batch));
      if (asked != null) {
        take(peer, batch, Echoes.expand(model.answers(), asked.lastRows));
      }
    }
  }

  private void accept(int peer, Frame.Ask ask) {
    int[] nodes = ask.obligations().nodes();
    boolean isForThis =
        pacing.areHubs(peer)
            ? isAboutOwnNode(ask.obligations())
            : layout.isHub(self) ? nodes.length > 0 : nodes.length == 1 && nodes[0] == self;
    var reply = new IncomingBatch(this, with(peer), ask, pacing.ofBatch(peer, ask.obligations()));
    if (!isForThis || with(peer).incoming.putIfAbsent(ask.batch(), reply) != null) {
      throw new BadInput("A batch of obligations is repeated, or is about another place");
    }
    if (pacing.areHubs(peer)) {
      var relayed = new RelayedBatch(reply);
      OutgoingBatch asked = open(nodes[0], ask.obligations(), relayed);
      asked.answeredThrough = ask.answeredThrough();
      relayed.begin(send(asked, Pacing.RELAYED_ASK_MS));
      return;
    } else if (!layout.isHub(self) && !layout.isHub(peer)) {
      flows.countAskedBy(peer, ask.obligations());
    }
    host.accept(ask.obligations(), ask.answeredThrough(), reply);
  }

  private boolean isAboutOwnNode(Obligations batch) {
    int[] nodes = batch.nodes();
    return !batch.isMixed()
        && nodes.length == 1
        && nodes[0] != self
        && layout.hubOf(nodes[0]) == self;
  }

  /** Where the transport reaches the sessions. */
  private final class Streams implements Transport.Listener {
    @Override
    public boolean deliver(int peer, byte[] message) {
      if (!host.hasRoom() || isFullOfUndecoded()) {
        return false;
      }
      with(peer).heardAtMs = nowMs;
      with(peer).channel.receive(message);
      if (parallelism.isOn()) {
        holding.set(peer);
        with(peer).undecodedBytes += message.length;
        undecodedBytes += message.length;
      } else {
        read(peer);
      }
      return true;
    }

    @Override
    public boolean hasMessage(int peer) {
      return with(peer).hasMessage();
    }

    @Override
    public byte[] takeMessage(int peer) {
      Session session = with(peer);
      turns.noteSent(peer);
      byte[] message = session.takeMessage();
      if (session.hasMessage()) {
        transport.sendBy(peer, nowMs);
      }
      return message;
    }

    @Override
    public void restarted(int peer) {
      Session lost = with(peer);
      sessions[peer] = null;
      lost.followers.removeAll();
      holding.clear(peer);
      withUnasked.clear(peer);
      List<OutgoingBatch> open =
          outgoing.values().stream().filter(each -> each.peer == peer).toList();
      open.forEach(batch -> batch.hasLeft = false);
      if (pacing.takesTurnsWith(peer)) {
        with(peer).askAgain(open);
        turns.sendBy(peer, nowMs);
      } else {
        reasking.begin(open, nowMs).forEach(Sessions.this::askForTheRest);
      }
      open.forEach(OutgoingBatch::noteRestart);
      lost.incoming.values().forEach(IncomingBatch::cancel);
      host.restarted(peer);
    }

    @Override
    public void logMessage(Address from, byte[] message) {
      host.logMessage(from, message);
    }

    @Override
    public void enclose(int peer, Consumer<byte[]> logMessages) {
      host.enclose(
          peer,
          layout.isHub(self)
              ? logMessages
              : logMessages.andThen(message -> meter.recordsSent(message.length)));
    }
  }
}
