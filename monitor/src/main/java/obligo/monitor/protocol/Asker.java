package obligo.monitor.protocol;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import obligo.model.BadInput;
import obligo.monitor.Tuning;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.KeyDensity;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.Obligation;
import obligo.monitor.obligation.ObligationSource;
import obligo.monitor.obligation.OutgoingObligation;
import obligo.monitor.obligation.Status;
import obligo.monitor.obligation.Subscription;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.Digests;
import obligo.monitor.plan.Template;
import obligo.monitor.protocol.MessageModel.Field;
import obligo.monitor.time.FlushPolicy;
import org.jspecify.annotations.Nullable;

/** The half of a session that sends obligations and takes their answers. */
public final class Asker extends ObligationSource {
  /** An obligation that will end by itself within this many epochs is not worth cancelling. */
  private static final long SHORT_WINDOW = 160;

  /** A fingerprint for a longer window would save too little. */
  private static final long LONGEST_FINGERPRINTED = 1 << 16;

  /** With this many bits to spare, about one message in 300 has a false match. */
  private static final int SPARE_BITS = 7;

  private static final Comparator<OutgoingObligation> BY_KEY =
      (one, other) -> Long.compareUnsigned(one.keyHigh(), other.keyHigh());

  /** Holds the place of an obligation that was asked again, whose old answers may still come. */
  private static final class Superseded extends OutgoingObligation {
    Superseded(Obligation old) {
      super(old.template(), old.anchor(), old.span(), old.from(), old.nodes());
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
      OutgoingObligation asked, @Nullable Matches matches, Status status, boolean isChecked) {}

  /** Something that was sent in a message, and takes effect once the peer has read that. */
  private record Sent<T>(long message, T what) {}

  /** A feed as the peer knows it. */
  private record Subscribed(Subscription subscription, int bits) {}

  private final Session session;
  private final FlushPolicy policy;
  private final GapTable gaps;
  private final int fingerprintBits;
  private ObligationTable<OutgoingObligation> open = new ObligationTable<>();
  private final List<OutgoingObligation> unsent = new ArrayList<>();
  private final LongArrayList unsentCancellations = new LongArrayList();
  private final Queue<Sent<long[]>> cancellations = new ArrayDeque<>();
  private final Map<Subscription, Integer> subscriptionIds = new LinkedHashMap<>();
  private final List<FeedCodec.Change> unsentChanges = new ArrayList<>();
  private final Queue<Sent<Runnable>> feedChanges = new ArrayDeque<>();
  private final SortedMap<Integer, Subscribed> feeds = new TreeMap<>();
  private KeyDensity density = KeyDensity.UNKNOWN;
  private long nextId;
  private int nextSubscription;
  private int version = 1;
  private long originMs = Long.MAX_VALUE;
  private long epochEndMs;
  private long falseMatches;

  Asker(Session session, FlushPolicy policy, GapTable gaps, int fingerprintBits) {
    this.gaps = gaps;
    this.session = session;
    this.policy = policy;
    this.fingerprintBits = fingerprintBits;
  }

  @Override
  public void ask(OutgoingObligation obligation) {
    obligation.sentTo(this, nextMessage());
    unsent.add(obligation);
    version = Math.max(version, obligation.template().version());
    schedule();
  }

  @Override
  protected void cancel(OutgoingObligation obligation) {
    long left = obligation.last() - watermarks().lowest(obligation.nodes(), 0);
    if (obligation.message() < nextMessage() && left > SHORT_WINDOW) {
      unsentCancellations.add(obligation.id());
      session.sendLazily();
    }
  }

  @Override
  public boolean needsWholeKeys() {
    return !session.peerIsNode();
  }

  /** Begins a feed, or passes on a new length of its fingerprints. */
  public void subscribe(Subscription subscription) {
    boolean isNew = !subscriptionIds.containsKey(subscription);
    int id = subscriptionIds.computeIfAbsent(subscription, _ -> nextSubscription++);
    var subscribed = new Subscribed(subscription, subscription.bits());
    version = Math.max(version, subscription.terms().version());
    change(
        new FeedCodec.Change(id, isNew ? subscription.terms() : null, subscribed.bits),
        () -> feeds.put(id, subscribed));
  }

  /** Keys that are on their way will still be given to it. */
  public void unsubscribe(Subscription subscription) {
    Integer id = subscriptionIds.remove(subscription);
    if (id != null) {
      change(new FeedCodec.Change(id, null, 0), () -> feeds.remove(id));
    }
  }

  /** The number of the message that will carry whatever is asked now. */
  public long nextMessage() {
    return session.messagesWritten() + 1;
  }

  /** When the epoch of the peer's last watermark ended there, on this machine's clock. */
  public long epochEndMs() {
    return epochEndMs;
  }

  /** The first epoch at which a covered obligation that is still open is due. */
  public long earliestDue() {
    long[] earliest = {Long.MAX_VALUE};
    open.forEach(
        each -> {
          if (each.message() <= watermarks().messages()
              && !each.isOver()
              && !each.finishIfAnswered()) {
            earliest[0] = Math.min(earliest[0], each.due());
          }
        });
    return earliest[0];
  }

  /** How many messages have had a false match. */
  long falseMatches() {
    return falseMatches;
  }

  /** The newest version of the rules that the peer must know to read what is asked. */
  int version() {
    return version;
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
        fingerprintBits != Tuning.ADAPTIVE ? 0 : SPARE_BITS + MessageModel.bitsFor(atoms.size());
    out.asks.write(atoms, structured, formulas, spareBits, this::bitsFor);
    int work = unsent.size() * Work.ASK;
    atoms.forEach(this::number);
    structured.forEach(this::number);
    formulas.forEach(this::number);
    unsent.clear();
    writeCancellations(out.model);
    out.feeds.writeChanges(unsentChanges);
    unsentChanges.clear();
    originMs = Long.MAX_VALUE;
    if (open.hasGrown()) {
      sweep();
    }
    return work;
  }

  /** Notes how many of its messages the peer had read when it wrote the one that follows. */
  void consumed(long messages) {
    while (!cancellations.isEmpty() && cancellations.element().message <= messages) {
      for (long id : cancellations.remove().what) {
        open.put(id, null);
      }
    }
    while (!feedChanges.isEmpty() && feedChanges.element().message <= messages) {
      feedChanges.remove().what.run();
    }
  }

  /** Reads what {@link Answerer#write} wrote, and acts on it. Returns its work. */
  int read(MessageCodec in, long consumed, long askOriginMs) {
    MessageModel model = in.model;
    long answerOriginMs = in.codeOrigin(Field.ANSWER_AGE, 0, policy);
    Watermarks next = in.watermarks.code(Watermarks.NONE, consumed);
    if (session.peerIsNode()) {
      epochEndMs = in.codeOrigin(Field.EPOCH_AGE, 0, policy);
      density = in.watermarks.code(density);
    }
    in.watermarks.readGaps(gaps::add);
    long now = in.codeNow(next, 0);
    int work = 0;
    policy.setOrigin(askOriginMs);
    for (var feed : feeds.entrySet()) {
      Subscribed subscribed = feed.getValue();
      boolean ofState = subscribed.subscription.terms().index().ofState();
      Feed.Keys keys = in.feeds.read(feed.getKey(), ofState, subscribed.bits, now);
      subscribed.subscription.accept(keys, subscribed.bits, next.epoch());
      work += keys.digests().size() * Work.SMALL_ITEM;
    }
    List<Answer> answers = readAnswers(in, now);
    boolean keysAgree = keysAgree(answers, model);
    policy.setOrigin(answerOriginMs);
    for (Answer answer : answers) {
      apply(answer, keysAgree);
      work += Work.ANSWER + (answer.matches == null ? 0 : answer.matches.size() * Work.SMALL_ITEM);
    }
    setWatermarks(next);
    return work;
  }

  /** Forgets the session, and tells each open obligation that it must be asked again. */
  void restart() {
    List<OutgoingObligation> lost = new ArrayList<>();
    open.forEach(lost::add);
    lost.addAll(unsent);
    lost.removeIf(each -> each.isOver() || each.finishIfAnswered());
    lost.forEach(OutgoingObligation::detach);
    open = new ObligationTable<>();
    List.of(unsent, unsentCancellations, cancellations, unsentChanges, feedChanges)
        .forEach(Collection::clear);
    subscriptionIds.clear();
    feeds.clear();
    density = KeyDensity.UNKNOWN;
    nextId = 0;
    forgetWatermarks();
    lost.forEach(OutgoingObligation::onLost);
  }

  void sweep() {
    open.sweep(
        watermarks().epoch(),
        each ->
            each.finishIfAnswered()
                || (each.isOver() && !each.isFormula() && each.through() == FOREVER));
  }

  int size() {
    return open.size() + unsent.size();
  }

  private void schedule() {
    originMs = Math.min(originMs, policy.originMs());
    session.sendBy(policy.deadlineMs(FlushPolicy.Leg.ASK, originMs));
  }

  private void change(FeedCodec.Change change, Runnable whenRead) {
    unsentChanges.add(change);
    feedChanges.add(new Sent<>(nextMessage(), whenRead));
    schedule();
  }

  private void number(OutgoingObligation obligation) {
    obligation.setId(nextId);
    open.add(nextId++, obligation);
  }

  /** A fingerprint must tell its key from all others that the settler has in its window. */
  private int bitsFor(OutgoingObligation obligation) {
    long window = obligation.last() - obligation.from() + 1;
    if (obligation.needsWholeKey()
        || fingerprintBits == Tuning.WHOLE_KEYS
        || window > LONGEST_FINGERPRINTED) {
      return Digests.KEY_BITS;
    }
    if (fingerprintBits != Tuning.ADAPTIVE) {
      return fingerprintBits;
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

  private List<Answer> readAnswers(MessageCodec in, long now) {
    List<Answer> answers = new ArrayList<>();
    long id = -1;
    for (long left = in.model.number(Field.ANSWERS, 0); left > 0; left--) {
      id = in.answers.id(id, 0);
      OutgoingObligation asked = open.get(id);
      if (asked == null) {
        throw new BadInput("In a message, an answer has no obligation");
      }
      Matches matches = in.answers.readMatches(asked, now);
      Status status = in.answers.readStatus(asked, matches != null);
      if (status.isFinal()) {
        open.put(id, null);
      }
      answers.add(new Answer(asked, matches, status, matches != null && asked.takeUnchecked()));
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
        check = AnswerCodec.check(check, answer.asked);
        any = true;
      }
    }
    boolean agree = !any || model.raw(Long.SIZE, 0) == check;
    falseMatches += agree ? 0 : 1;
    return agree;
  }

  private void apply(Answer answer, boolean keysAgree) {
    OutgoingObligation asked = answer.asked;
    if (keysAgree || !answer.isChecked) {
      asked.accept(answer.matches, answer.status);
    } else if (!asked.isOver()) {
      // The check does not say which match was false, so each goes again with its whole key.
      long originBefore = policy.originMs();
      policy.setUrgent();
      if (!answer.status.isFinal()) {
        open.put(asked.id(), new Superseded(asked));
        unsentCancellations.add(asked.id());
      }
      asked.requireWholeKey();
      ask(asked);
      asked.onRepeated();
      policy.setOrigin(originBefore);
    }
  }
}
