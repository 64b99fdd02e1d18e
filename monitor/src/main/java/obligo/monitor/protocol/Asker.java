package obligo.monitor.protocol;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import obligo.engine.Tuning;
import obligo.model.BadInput;
import obligo.model.Prefetch;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.KeyDensity;
import obligo.monitor.obligation.MatchRoom;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.Obligation;
import obligo.monitor.obligation.ObligationSource;
import obligo.monitor.obligation.OutgoingObligation;
import obligo.monitor.obligation.ServedIndexes;
import obligo.monitor.obligation.Status;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.Digests;
import obligo.monitor.plan.Template;
import obligo.monitor.protocol.MessageModel.Field;
import obligo.monitor.time.FlushPolicy;
import org.jspecify.annotations.Nullable;

/** The half of a session that sends obligations and takes their answers. */
public final class Asker extends ObligationSource {
  /** An obligation that will end by itself within this many epochs is not worth cancelling. */
  public static final long SHORT_WINDOW = 160;

  /** So many that were cancelled before they were sent are not worth a pass over the rest. */
  private static final int FEW_CANCELLED = 16;

  /** A fingerprint for a longer window would save too little. */
  private static final long LONGEST_FINGERPRINTED = 1 << 16;

  /** One node is taken to have at most an eighth of what a rendezvous is fed. */
  private static final int ONE_NODE_BITS = 3;

  private static final Comparator<OutgoingObligation> BY_KEY =
      (one, other) -> Long.compareUnsigned(one.keyHigh(), other.keyHigh());

  /** Holds the place of an obligation that was asked again, whose old answers may still come. */
  private static final class Superseded extends OutgoingObligation {
    Superseded(OutgoingObligation old) {
      super(old.template(), old.anchor(), old.span(), old.from(), old.nodes());
      setId(old.id());
      cancel();
    }

    @Override
    protected void onMatches(Matches matches) {}

    @Override
    protected void onStatus(Status status) {}

    @Override
    public void onLost() {}
  }

  private record Answer(
      OutgoingObligation asked,
      @Nullable Matches matches,
      Status status,
      boolean isChecked,
      boolean isDropped) {}

  /** Something that was sent in a message, and takes effect once the peer has read that. */
  private record Sent<T>(long message, T what) {}

  private final Session session;
  private final FlushPolicy policy;
  private final GapTable gaps;
  private final int fingerprintBits;
  private final SpareBits spare;
  private final Credit credit;
  private ObligationTable<OutgoingObligation> open = new ObligationTable<>();
  private final List<OutgoingObligation> unsent = new ArrayList<>();
  private Withheld withheld = new Withheld();
  private final LongArrayList unsentCancellations = new LongArrayList();
  private final Queue<Sent<long[]>> cancellations = new ArrayDeque<>();
  private final Subscriber subscriber = new Subscriber(this);
  private ServedIndexes served = ServedIndexes.NONE;
  private KeyDensity density = KeyDensity.UNKNOWN;
  private long nextId;
  private int cancelledUnsent;

  private int version = 1;
  private long originMs = Long.MAX_VALUE;
  private long epochEndMs;
  private long falseMatches;

  Asker(
      Session session,
      FlushPolicy policy,
      GapTable gaps,
      int fingerprintBits,
      SpareBits spare,
      Credit credit) {
    super(session::lateMatch);
    this.credit = credit;
    this.spare = spare;
    this.gaps = gaps;
    this.session = session;
    this.policy = policy;
    this.fingerprintBits = fingerprintBits;
  }

  public int peer() {
    return session.peer();
  }

  /** A request for a watermark needs no credit, since a node has at most a few from each asker. */
  @Override
  public void ask(OutgoingObligation obligation) {
    if (lacksCredit() && !obligation.template().equals(Template.WATERMARK)) {
      obligation.withheldFrom(this);
      withheld.add(obligation);
      session.lacksCredit();
      return;
    }
    enqueue(obligation);
    schedule();
    if (lacksCredit()) {
      session.lacksCredit();
    }
  }

  @Override
  protected void cancel(OutgoingObligation obligation) {
    long left = obligation.last() - watermarks().lowest(obligation.nodes(), 0);
    if (obligation.isWithheld()) {
      withheld.noteCancelled();
    } else if (obligation.message() >= nextMessage()) {
      // A peer that is dead is written no message, so that cannot be left to clear these out.
      if (++cancelledUnsent > unsent.size() / 2 + FEW_CANCELLED) {
        unsent.removeIf(OutgoingObligation::isOver);
        cancelledUnsent = 0;
      }
    } else if (left > SHORT_WINDOW || obligation.isDeferred() || obligation.isTooLarge()) {
      unsentCancellations.add(obligation.id());
      if (session.heardCrowding().isAtLeast(Crowding.TIGHT)) {
        session.sendBy(policy.soonMs());
      } else {
        session.sendLazily();
      }
    }
  }

  @Override
  public boolean isRouter() {
    return !session.peerIsNode();
  }

  @Override
  protected boolean expectsCredit() {
    return credit.isWorthAwaiting(policy.nowMs());
  }

  public Subscriber subscriber() {
    return subscriber;
  }

  /** What a peer that is a hub has last said of its rendezvous. */
  public ServedIndexes served() {
    return served;
  }

  /** What a peer that is a node has last said of its keys. */
  public KeyDensity density() {
    return density;
  }

  /** The number of the message that will carry whatever is asked now, unless it is withheld. */
  public long nextMessage() {
    return session.messagesWritten() + 1;
  }

  /** Stands for all that is withheld now for want of credit. It is 0 if nothing is. */
  public long ticket() {
    return withheld.lastTicket();
  }

  /** Whether a node has answered for all that was asked when these two were taken. */
  public boolean hasAnsweredFor(long nextMessage, long ticket) {
    return nextMessage <= watermarks().messages() && withheld.isCovered(ticket);
  }

  /** When the epoch of the peer's last watermark ended there, on this machine's clock. */
  public long epochEndMs() {
    return epochEndMs;
  }

  /**
   * The first epoch at which a covered obligation that is still open is due, or any such epoch that
   * is not after {@code enough}.
   */
  public long earliestDue(long enough) {
    return open.earliestDue(
        enough,
        each -> each.message() <= watermarks().messages() && !each.isOver(),
        this::isForgotten);
  }

  /** How many messages have had a false match. */
  long falseMatches() {
    return falseMatches;
  }

  /** The newest version of the rules that the peer must know to read what is asked. */
  int version() {
    return version;
  }

  void needVersion(int needed) {
    version = Math.max(version, needed);
  }

  void setServed(ServedIndexes told) {
    served = told;
  }

  Credit credit() {
    return credit;
  }

  boolean lacksCredit() {
    return isWithholding() || credit.isUsedUpWith(unsent.size());
  }

  boolean isWithholding() {
    return !withheld.isEmpty();
  }

  /** Whether the next message has obligations. */
  boolean hasUnsent() {
    return !unsent.isEmpty();
  }

  /** Sends as many of those that are withheld as there is credit for. */
  void release() {
    int before = unsent.size();
    withheld.release(nextMessage(), () -> !credit.isUsedUpWith(unsent.size()), this::enqueue);
    if (unsent.size() > before) {
      hurry();
      session.sendBy(policy.nowMs());
    }
  }

  long originMs() {
    return originMs;
  }

  /** Returns its work. */
  int write(MessageCodec out) {
    List<OutgoingObligation> atoms = new ArrayList<>(unsent.size());
    List<OutgoingObligation> structured = new ArrayList<>(0);
    List<OutgoingObligation> formulas = new ArrayList<>(0);
    for (OutgoingObligation each : unsent) {
      if (!each.isOver()) {
        (each.isFormula() ? formulas : each.hasStructuredKey() ? structured : atoms).add(each);
      }
    }
    atoms.sort(BY_KEY);
    int spareBits =
        fingerprintBits != Tuning.ADAPTIVE ? 0 : spare.get() + MessageModel.bitsFor(atoms.size());
    out.asks.write(atoms, structured, formulas, spareBits, this::bitsFor);
    int work = unsent.size() * Work.ASK;
    atoms.forEach(this::number);
    structured.forEach(this::number);
    formulas.forEach(this::number);
    credit.sent(nextMessage(), atoms.size() + structured.size() + formulas.size());
    unsent.clear();
    cancelledUnsent = 0;
    writeCancellations(out.model);
    work += subscriber.write(out);
    originMs = Long.MAX_VALUE;
    if (open.hasGrown()) {
      sweep();
    }
    return work;
  }

  /** Notes how many of its messages the peer had read when it wrote the one that follows. */
  void consumed(long messages) {
    credit.consumed(messages);
    while (!cancellations.isEmpty() && cancellations.element().message <= messages) {
      for (long id : cancellations.remove().what) {
        open.put(id, null);
      }
    }
  }

  /** Reads what {@link Answerer#write} wrote, and acts on it. Returns its work. */
  int read(MessageCodec in, long consumed, long askOriginMs) {
    MessageModel model = in.model;
    long answerOriginMs = in.codeOrigin(Field.ANSWER_AGE, 0, policy);
    policy.noteAnswers(answerOriginMs);
    Watermarks next = in.watermarks.code(Watermarks.NONE, consumed);
    if (session.peerIsNode()) {
      epochEndMs = in.codeOrigin(Field.EPOCH_AGE, 0, policy);
      density = in.watermarks.code(density);
    }
    policy.setOrigin(answerOriginMs); // A restate wakes instances, and is as old as its watermark.
    in.watermarks.readGaps(gaps::add);
    long now = in.codeNow(next, 0);
    policy.setOrigin(askOriginMs);
    int work = subscriber.readKeys(in, consumed, now, next.epoch());
    policy.setOrigin(answerOriginMs);
    work += subscriber.readReplies(in, consumed);
    List<Answer> answers = readAnswers(in, now);
    boolean keysAgree = keysAgree(answers, model);
    for (Answer answer : answers) {
      apply(answer, keysAgree);
      work += Work.ANSWER + (answer.matches == null ? 0 : answer.matches.size() * Work.SMALL_ITEM);
    }
    withheld.covered(next.messages());
    setWatermarks(next);
    return work;
  }

  /** Forgets the session, and tells each open obligation that it must be asked again. */
  void restart() {
    List<OutgoingObligation> lost = new ArrayList<>();
    open.forEach(lost::add);
    lost.addAll(unsent);
    withheld.forEach(lost::add);
    lost.removeIf(each -> each.isOver() || each.finishIfAnswered());
    lost.forEach(OutgoingObligation::detach);
    open = new ObligationTable<>();
    withheld = new Withheld();
    List.of(unsent, unsentCancellations, cancellations).forEach(Collection::clear);
    subscriber.restart();
    credit.restart();
    served = ServedIndexes.NONE;
    density = KeyDensity.UNKNOWN;
    nextId = 0;
    forgetWatermarks();
    lost.forEach(OutgoingObligation::onLost);
  }

  /** Lets go of the obligations that are over. */
  public void sweep() {
    open.sweep(watermarks().epoch(), this::isForgotten);
  }

  /** Whether its peer will say no more about it. */
  private boolean isForgotten(OutgoingObligation asked) {
    return asked.finishIfAnswered()
        || (asked.isOver() && !asked.isFormula() && asked.through() == FOREVER);
  }

  /** Those that are over count until they are swept out. */
  public int size() {
    return open.size() + unsent.size() + withheld.size();
  }

  /** Has the next message leave in time for the news that is being handled. */
  void schedule() {
    originMs = Math.min(originMs, policy.originMs());
    session.sendBy(
        session.peerIsNode()
            ? policy.deadlineMs(FlushPolicy.Leg.ASK, originMs)
            : policy.askOfHubDeadlineMs(policy.originMs()));
  }

  void hurry() {
    originMs = policy.originAt(FlushPolicy.OLDEST_AGE);
    schedule();
  }

  /**
   * The same at a hub, for what may need a second try and so must not use up its time. Nor must the
   * node that replies, so it is told that the news is an epoch older.
   */
  void scheduleForComingRound() {
    schedule();
    originMs = Math.min(originMs, policy.originMs() - policy.epochMs());
    session.sendBy(policy.comingRoundMs());
  }

  private void enqueue(OutgoingObligation obligation) {
    obligation.sentTo(this, nextMessage());
    unsent.add(obligation);
    needVersion(obligation.template().version());
  }

  private void number(OutgoingObligation obligation) {
    obligation.setId(nextId);
    open.add(nextId++, obligation);
  }

  /** A fingerprint must tell its key from all others that the settler has in its window. */
  private int bitsFor(OutgoingObligation obligation) {
    long window = obligation.last() - obligation.from() + 1;
    // A wrong key whose events all failed the tests would bring no match, and so no check.
    if (obligation.needsWholeKey()
        || obligation.template().atom() != null
        || (isRouter() && servedBits(obligation) == ServedIndexes.NOT_SERVED)
        || fingerprintBits == Tuning.WHOLE_KEYS
        || window > LONGEST_FINGERPRINTED) {
      return Digests.KEY_BITS;
    }
    if (fingerprintBits != Tuning.ADAPTIVE) {
      return fingerprintBits;
    }
    if (!session.peerIsNode()) {
      int share = obligation.nodes().size() == 1 ? ONE_NODE_BITS : 0;
      return Math.max(0, servedBits(obligation) - share) + MessageModel.bitsFor(window);
    }
    Template template = obligation.template();
    int bits = 0;
    for (int slot = 0; slot < template.selectors(); slot++) {
      int ofEvents = density.eventBits() + MessageModel.bitsFor(window);
      boolean ofState = template.selector(slot).index().ofState();
      bits =
          Math.max(
              bits, ofState ? Math.max(density.stateBits(), window > 1 ? ofEvents : 0) : ofEvents);
    }
    return bits;
  }

  /** A hub takes a fingerprint to be of its own partition of the keys, so no other may be sent. */
  private int servedBits(Obligation obligation) {
    boolean meets = obligation.template().filterable() || obligation.nodes().size() == 1;
    return meets && served.hasKey(obligation.keyLow())
        ? served.eventBitsOf(obligation.template())
        : ServedIndexes.NOT_SERVED;
  }

  private void writeCancellations(MessageModel model) {
    long[] ids = unsentCancellations.toLongArray();
    unsentCancellations.clear();
    Arrays.sort(ids);
    model.number(Field.CANCELLED, 0, ids.length);
    long above = nextId;
    for (int i = ids.length - 1; i >= 0; i--) {
      model.number(Field.CANCELLED, i == ids.length - 1 ? 1 : 2, above - ids[i]);
      above = ids[i];
    }
    if (ids.length > 0) {
      cancellations.add(new Sent<>(nextMessage(), ids));
    }
  }

  /** The ids come before the answers, so that their obligations can be loaded side by side. */
  private List<OutgoingObligation> readAnswered(MessageCodec in) {
    List<OutgoingObligation> answered = new ArrayList<>();
    long id = -1;
    for (long left = in.model.number(Field.ANSWERS, 0); left > 0; left--) {
      id = in.answers.id(id, 0);
      OutgoingObligation asked = open.get(id);
      if (asked == null) {
        throw new BadInput("In a message, an answer has no obligation");
      }
      answered.add(asked);
    }
    long read = 0;
    for (int i = 0; i < answered.size(); i++) {
      read += answered.get(i).template().selectors() + answered.get(i).id();
    }
    Prefetch.keep(read);
    return answered;
  }

  /** The peer's heap bounds a message, and may be far larger. So matches may be dropped here. */
  private List<Answer> readAnswers(MessageCodec in, long now) {
    List<OutgoingObligation> answered = readAnswered(in);
    List<Answer> answers = new ArrayList<>(answered.size());
    long keptBytes = 0;
    for (OutgoingObligation asked : answered) {
      Matches matches = in.answers.readMatches(asked, now);
      Status status = in.answers.readStatus(asked, matches != null);
      in.model.require(
          status != Status.REPEAT || !session.peerIsNode(), "an answer is of the wrong kind");
      boolean isChecked = matches != null && asked.takeUnchecked();
      long bytes = MatchRoom.weigh(matches);
      boolean isDropped = bytes > 0 && (asked.isOver() || !asked.hasRoomBehind(keptBytes));
      keptBytes += isDropped ? 0 : bytes;
      answers.add(new Answer(asked, isDropped ? null : matches, status, isChecked, isDropped));
    }
    return answers;
  }

  /**
   * Whether every fingerprint that has its first matches was bound to the key that it stood for.
   */
  private boolean keysAgree(List<Answer> answers, MessageModel model) {
    long check = 0;
    boolean any = false;
    for (Answer answer : answers) {
      if (answer.isChecked) {
        check = AnswerCodec.check(check, answer.asked.keyHigh(), answer.asked.keyLow());
        any = true;
      }
    }
    boolean agree = !any || model.raw(Long.SIZE, 0) == check;
    if (any) {
      spare.checked(agree);
    }
    falseMatches += agree ? 0 : 1;
    return agree;
  }

  private void apply(Answer answer, boolean keysAgree) {
    OutgoingObligation asked = answer.asked;
    // Not while answers are being read: if one cannot be, a restart must find all that are open.
    if (answer.status.isFinal()) {
      open.put(asked.id(), null);
    }
    if (answer.status != Status.REPEAT && (keysAgree || !answer.isChecked)) {
      if (answer.isDropped && !asked.isOver()) {
        asked.onMatchesDropped();
      }
      answer(asked, answer.matches, answer.status);
      return;
    }
    long answerOriginMs = policy.originMs();
    policy.setUrgent();
    if (answer.status == Status.REPEAT) {
      asked.repeatWhole();
    } else if (asked.isOver()) {
      // If it is deferred, more may come for it, and so it must not be forgotten.
      answer(asked, null, answer.status);
    } else {
      // The check does not say which match was false, so each goes again with its whole key.
      if (!answer.status.isFinal()) {
        open.put(asked.id(), new Superseded(asked));
        unsentCancellations.add(asked.id());
      }
      asked.requireWholeKey();
      ask(asked);
      asked.onRepeated();
    }
    policy.setOrigin(answerOriginMs);
  }
}
