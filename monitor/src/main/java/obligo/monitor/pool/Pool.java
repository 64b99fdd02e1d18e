package obligo.monitor.pool;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import obligo.model.Epochs;
import obligo.monitor.Seating;
import obligo.monitor.Tuning.Pooling;
import obligo.monitor.bits.BitReader;
import obligo.monitor.letters.Answerer;
import obligo.monitor.letters.Conversation;
import obligo.monitor.letters.Conversations;
import obligo.monitor.plan.Plans;
import obligo.monitor.settler.Settler;
import obligo.monitor.time.Pace;

/** One hub's share of the keys of one subject: a settler that stands in for all the members. */
final class Pool {
  /** Owners are let in only once the members have kept up for this many epochs. */
  private static final int TRIAL_EPOCHS = 4;

  private static final int REVIEW_EPOCHS = 64;

  /** Past this, what the other members have seen would reach owners too late. */
  private static final int STALL_EPOCHS = 3;

  private static final int MOST_BACKLOG = 256;

  /** What all the pools of a hub share. */
  record Setting(
      Seating seating, Plans plans, Conversations conversations, Pace pace, LongSupplier tickets) {}

  private record Customer(long ticket, Answerer answerer, Conversation conversation)
      implements Conversation.Topic {
    @Override
    public boolean hasNote() {
      return answerer.hasLetter();
    }

    @Override
    public byte[] writeNote() {
      return Note.ANSWERS.write(ticket, answerer::write);
    }

    void dismiss() {
      conversation.drop(this);
      conversation.tell(Note.end(ticket));
      answerer.forget();
    }
  }

  private final Setting setting;
  private final Subject subject;
  private final PoolJournal journal;
  private final Settler settler;
  private final Map<Integer, Long> memberTickets = new HashMap<>();
  private final Map<Integer, Customer> customers = new LinkedHashMap<>();
  private final long start;
  private long stallsAtMs = Long.MAX_VALUE;
  private long reviewedAt;
  private double asks;
  private long fedBytes;
  private boolean over;

  /** {@code asksAnEpoch} is what a member expects it to be asked. */
  Pool(Setting setting, Subject subject, long start, double asksAnEpoch) {
    this.setting = setting;
    this.subject = subject;
    this.start = start;
    journal = new PoolJournal(subject.members.size(), start);
    settler =
        Settler.ofEventsFrom(
            start, journal, setting.plans, setting.seating.tuning().segmentEpochs());
    reviewedAt = start;
    asks = asksAnEpoch * TRIAL_EPOCHS;
    for (int member : subject.members) {
      long ticket = setting.tickets.getAsLong();
      memberTickets.put(member, ticket);
      announce(member, Note.SUBSCRIBE, ticket, start);
    }
  }

  boolean isOver() {
    return over;
  }

  boolean isServing() {
    return !customers.isEmpty();
  }

  /** Takes a note, if its ticket is one of this pool's. */
  boolean read(int peer, Note note, long ticket, BitReader in) {
    Customer customer = customers.get(peer);
    if (customer != null && customer.ticket == ticket) {
      int taken =
          note == Note.ASKS
              ? customer.answerer.admitIf(
                  asked -> subject.covers(asked.question()) && asked.first() >= journal.first(),
                  setting.plans,
                  in)
              : -1;
      asks += Math.max(0, taken);
      if (taken < 0) {
        customers.remove(peer);
        customer.dismiss();
      }
      return true;
    }
    if (memberTickets.getOrDefault(peer, -1L) != ticket) {
      return false;
    }
    over |= note != Note.FEED || journal.backlog() > MOST_BACKLOG;
    if (!over) {
      long following = in.readSmall();
      in.require(following <= Epochs.MAX);
      boolean gap = in.readBit();
      journal.feed(subject.members.indexOf(peer), subject.read(in), gap, following);
      fedBytes += in.position();
    }
    return true;
  }

  void restarted(int peer) {
    Customer customer = customers.remove(peer);
    if (customer != null) {
      customer.answerer.forget();
    }
    over |= memberTickets.containsKey(peer);
  }

  /** Settles what has been fed. Returns when it must be looked at again. */
  long step() {
    Pace pace = setting.pace;
    int epochMs = setting.seating.tuning().epochMs();
    if (settler.next() < journal.next()) {
      while (settler.next() < journal.next()) {
        settler.advance();
      }
      stallsAtMs = Long.MAX_VALUE;
      pace.beat(settler.ended());
      journal.releaseBefore(settler.next() - subject.lookBack - REVIEW_EPOCHS);
      for (Customer customer : customers.values()) {
        customer.answerer.review();
        customer.answerer.limitBacklog();
      }
      if (settler.next() - reviewedAt >= (reviewedAt == start ? TRIAL_EPOCHS : REVIEW_EPOCHS)) {
        review();
      }
    }
    if (journal.backlog() > 0) {
      stallsAtMs = Math.min(stallsAtMs, pace.nowMs() + (long) STALL_EPOCHS * epochMs);
    }
    over |= pace.nowMs() >= stallsAtMs;
    return stallsAtMs;
  }

  void close() {
    List.copyOf(customers.values()).forEach(Customer::dismiss);
    memberTickets.forEach(
        (member, ticket) -> setting.conversations.with(member).tell(Note.end(ticket)));
  }

  /** Ends the pool if it does not pay, or else offers it to the owners that lack it. */
  private void review() {
    double epochs = (double) (settler.next() - reviewedAt);
    double gain = Costs.gain(subject.members.size(), asks / epochs, fedBytes / epochs);
    boolean always = setting.seating.tuning().pooling() == Pooling.ALWAYS;
    over |= always ? asks == 0 : gain < (isServing() ? Costs.GAIN_TO_STAY : Costs.GAIN_TO_OPEN);
    reviewedAt = settler.next();
    asks = 0;
    fedBytes = 0;
    for (int node = 0; !over && node < setting.seating.layout().nodes(); node++) {
      customers.computeIfAbsent(node, this::offer);
    }
  }

  private Customer offer(int node) {
    Conversation conversation = setting.conversations.with(node);
    Customer customer =
        new Customer(setting.tickets.getAsLong(), conversation.answererFor(settler), conversation);
    conversation.raise(customer);
    announce(node, Note.OFFER, customer.ticket, start);
    return customer;
  }

  private void announce(int node, Note note, long ticket, long epoch) {
    setting
        .conversations
        .with(node)
        .tell(
            note.write(
                ticket,
                out -> {
                  subject.writeName(out);
                  out.writeSmall(epoch);
                }));
  }
}
