package obligo.monitor.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import obligo.model.Prefetch;
import obligo.monitor.metrics.TrafficListener.Content;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.ObligationHandler;
import obligo.monitor.obligation.ServedIndexes;
import obligo.monitor.obligation.Status;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Template;
import obligo.monitor.protocol.MessageModel.Field;
import obligo.monitor.time.FlushPolicy;

/** The half of a session that takes obligations and sends their answers and watermarks. */
public final class Answerer implements IncomingObligation.Outbox {
  /** Even a peer that is behind is sent its answers sooner than this, as long as it reads. */
  private static final long BACKED_UP_MS = 600;

  private final Session session;
  private final FlushPolicy policy;
  private final ObligationHandler handler;
  private final ObligationTable<IncomingObligation> open = new ObligationTable<>();
  private final List<IncomingObligation> answered = new ArrayList<>();
  private final Publisher publisher;
  private Watermarks told = Watermarks.NONE;
  private long answeredSinceMs;
  private long nextId;
  private long consumed;

  /** No open obligation is due before this epoch. */
  private long earliestDue = Long.MAX_VALUE;

  private long originMs = Long.MAX_VALUE;
  private long feedOriginMs = Long.MAX_VALUE;

  Answerer(Session session, FlushPolicy policy, ObligationHandler handler) {
    this.session = session;
    this.policy = policy;
    this.handler = handler;
    publisher = new Publisher(handler, () -> session.sendBy(policy.soonMs()));
  }

  public int peer() {
    return session.peer();
  }

  @Override
  public void hasAnswer(IncomingObligation obligation) {
    if (obligation.markQueued()) {
      answeredSinceMs = answered.isEmpty() ? policy.nowMs() : answeredSinceMs;
      answered.add(obligation);
    }
    schedule();
  }

  @Override
  public boolean isBackedUp() {
    return !answered.isEmpty() && policy.nowMs() - answeredSinceMs > BACKED_UP_MS;
  }

  @Override
  public void sendAtOnce() {
    session.sendBeforeReadingMore();
  }

  /** Says that an epoch has been taken, which any feeds must pass on. */
  public void reviewFeeds() {
    if (publisher.feeds() > 0) {
      feedOriginMs = Math.min(feedOriginMs, policy.originMs());
      // A hub that is busy trades a packet with each node in every epoch anyway.
      session.sendBy(
          session.asker().served().eventBits().isEmpty()
              ? policy.askOfHubDeadlineMs(policy.originMs())
              : policy.soonMs());
    }
  }

  public boolean hasObligations() {
    return open.size() > 0;
  }

  /** Whether the asker may be waiting for this node's next epochs, for an obligation or a feed. */
  public boolean isAsked() {
    return size() > 0;
  }

  /**
   * Says that the handler's watermarks may have moved. They are sent if an obligation is due, and
   * otherwise only ride along.
   */
  public void review() {
    if (!hasObligations()) {
      return;
    }
    Watermarks now = handler.watermarks(consumed);
    if (now.saysTheSameAs(told)) {
      return;
    }
    long highest = now.highest();
    if (earliestDue <= highest && policy.originMs() < originMs) {
      long found = open.earliestDue(highest, _ -> true, this::endIfTold);
      if (found <= highest) {
        schedule();
      } else {
        earliestDue = found;
      }
    }
  }

  /** The watermarks that the asker has been sent. */
  public Watermarks told() {
    return told;
  }

  /** How many messages it has read. */
  public long consumed() {
    return consumed;
  }

  /** How many obligations it has read. */
  long asked() {
    return nextId;
  }

  ServedIndexes served() {
    return handler.served();
  }

  long feedOriginMs() {
    return feedOriginMs;
  }

  /** Reads what {@link Asker#write} wrote, and acts on it. Returns its work. */
  int read(MessageCodec in) {
    consumed++;
    List<IncomingObligation> asked = in.asks.read(this::create);
    long id = nextId;
    long count = in.model.number(Field.CANCELLED, 0, 0);
    for (long i = 0; i < count; i++) {
      id -= in.model.number(Field.CANCELLED, i == 0 ? 1 : 2, 0);
      IncomingObligation cancelled = open.get(id);
      if (cancelled != null) {
        cancelled.cancel();
        open.put(id, null);
      }
      session.sendLazily(); // The asker remembers it until it hears that this message was read.
    }
    int feedsBefore = publisher.feeds();
    if (publisher.read(in)) {
      if (publisher.feeds() > feedsBefore) {
        reviewFeeds();
      }
      schedule();
      // Replies go with the next epoch's keys, which leaves a round to spare for a wrong guess.
      session.sendBy(policy.nowMs() + policy.epochMs() * 5L / 4);
    }
    handler.admit(asked, consumed);
    if (open.hasGrown()) {
      sweep();
    }
    return asked.size() * Work.ASK;
  }

  /** A watermark vouches for the feeds too, so nothing is said while one of them is not ready. */
  boolean mayWrite() {
    return publisher.isReady();
  }

  /** Whether its half of a message would say anything that the asker can use. */
  boolean hasAnythingOpen() {
    return open.size() > 0
        || !answered.isEmpty()
        || publisher.feeds() > 0
        || originMs != Long.MAX_VALUE;
  }

  /** Returns its work. */
  int write(MessageCodec out) {
    // The asker may already have forgotten an obligation that the last watermarks finished.
    long read = 0;
    for (int i = 0; i < answered.size(); i++) {
      read += answered.get(i).prefetch();
    }
    Prefetch.keep(read);
    answered.forEach(this::endIfTold);
    out.codeOrigin(Field.ANSWER_AGE, originMs, policy);
    told = handler.watermarks(consumed);
    out.watermarks.code(told, consumed);
    if (session.selfIsNode()) {
      out.codeOrigin(Field.EPOCH_AGE, policy.endOf(policy.epoch()), policy);
      out.watermarks.code(handler.density());
    }
    out.watermarks.writeGaps(handler.gaps());
    long now = out.codeNow(told, policy.epoch());
    int work = publisher.writeKeys(out, now) + publisher.writeReplies(out);
    originMs = Long.MAX_VALUE;
    feedOriginMs = Long.MAX_VALUE;
    return work + writeAnswers(out, now);
  }

  /** The asker has forgotten all that it asked. */
  void close() {
    open.forEach(IncomingObligation::cancel);
    publisher.close();
  }

  void sweep() {
    open.sweep(told.epoch(), this::endIfTold);
  }

  int size() {
    return open.size() + publisher.feeds();
  }

  /** How many of its open obligations pass a test. It visits them all. */
  long count(Predicate<IncomingObligation> test) {
    long[] count = {0};
    open.forEach(each -> count[0] += !each.isOver() && test.test(each) ? 1 : 0);
    return count[0];
  }

  private IncomingObligation create(
      Template template, long anchor, int span, long from, NodeSet nodes) {
    var obligation =
        new IncomingObligation(this, nextId, consumed, template, anchor, span, from, nodes);
    open.add(nextId++, obligation);
    earliestDue = Math.min(earliestDue, obligation.due());
    return obligation;
  }

  private void schedule() {
    if (policy.originMs() < originMs) {
      originMs = policy.originMs();
      session.sendBy(policy.deadlineMs(FlushPolicy.Leg.ANSWER, originMs));
    }
  }

  /**
   * Ends an obligation if the asker has been told watermarks that finish it, and says whether it
   * can be forgotten. One with an answer yet to send must stay, in case it is cancelled first.
   */
  private boolean endIfTold(IncomingObligation obligation) {
    if ((!obligation.isOver() || obligation.hasAnswer())
        && !obligation.isFormula()
        && !obligation.wasToldDeferred()
        && told.lowest(obligation.nodes(), obligation.message()) >= obligation.last()) {
      obligation.cancel();
    }
    return obligation.isOver() && !obligation.hasAnswer();
  }

  private int writeAnswers(MessageCodec out, long now) {
    answered.removeIf(each -> !each.hasAnswer() && each.takeStatus() == Status.UNCHANGED);
    answered.sort(Comparator.comparingLong(IncomingObligation::id));
    out.model.endCharge();
    out.model.number(Field.ANSWERS, answered.size());
    int work = 0;
    long id = -1;
    long check = 0;
    boolean anyChecked = false;
    for (IncomingObligation each : answered) {
      out.model.charge(Content.ANSWER, each.template());
      id = out.answers.id(id, each.id());
    }
    for (IncomingObligation each : answered) {
      out.model.charge(Content.ANSWER, each.template());
      Matches matches = each.takeMatches();
      work += Work.ANSWER + (matches == null ? 0 : matches.size() * Work.SMALL_ITEM);
      out.answers.write(each, matches, each.takeStatus(), now);
      if (each.isOver()) {
        open.put(each.id(), null);
      }
      if (matches != null && each.takeUnchecked()) {
        check = AnswerCodec.check(check, each.keyHigh(), each.keyLow());
        anyChecked = true;
      }
    }
    out.model.endCharge();
    if (anyChecked) {
      out.model.raw(Long.SIZE, check);
    }

    answered.clear();
    return work;
  }
}
