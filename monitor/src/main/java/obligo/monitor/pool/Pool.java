package obligo.monitor.pool;

import static obligo.model.Epochs.FOREVER;
import static obligo.monitor.pool.Members.NO_TICKET;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import obligo.monitor.Seating;
import obligo.monitor.Tuning.Pooling;
import obligo.monitor.letters.Conversation;
import obligo.monitor.letters.Conversations;
import obligo.monitor.plan.Plans;
import obligo.monitor.time.Pace;

/** One hub's share of one subject: its members' feeds, and the owners that it answers for them. */
final class Pool {
  /** How long a group's pool waits for its last members, before it serves without them. */
  private static final int MUSTER_EPOCHS = 10;

  /** How often it turns again to nodes that have declined or left. */
  private static final int RETRY_EPOCHS = 4;

  /** In hundredths of an epoch: how long the end of an epoch waits for the slower feeds. */
  private static final int WAIT_FOR_FEEDS = 40;

  /** The same: how far apart marks are owed, when a member that is catching up brings them. */
  private static final int BETWEEN_MARKS = 30;

  /**
   * What all the pools of a hub share.
   *
   * @param tickets gives a new one for a node
   * @param mostHeld watches and events together, beyond which a pool closes
   */
  record Setting(
      Seating seating,
      Plans plans,
      Conversations conversations,
      Pace pace,
      IntToLongFunction tickets,
      int mostHeld) {}

  private final Setting setting;
  private final Share share;
  private final Spans spans;
  private final Members members;
  private final Map<Integer, Customer> customers = new LinkedHashMap<>();
  private boolean serving;
  private boolean stirred;
  private boolean over;
  private long musterFrom = FOREVER;
  private long beatenLevel;
  private long beatAtMs = Long.MAX_VALUE;
  private long markAtMs = Long.MIN_VALUE;
  private long retryAtMs = Long.MIN_VALUE;
  private long weighedAt;
  private long feedingBytes;

  Pool(Setting setting, Share share) {
    this.setting = setting;
    this.share = share;
    this.spans = Spans.of(setting.seating.tuning());
    this.members = new Members(share, spans);
  }

  boolean isOver() {
    return over;
  }

  boolean isOverloaded() {
    return members.matcher.isOverloaded();
  }

  boolean isServing() {
    return serving;
  }

  /** Asks a node to feed it, if that is a member which does not. */
  void invite(int node) {
    int member = share.memberOf(node);
    if (member >= 0 && members.ticketOf(member) == NO_TICKET) {
      subscribe(member);
    }
  }

  /** Takes a note, if its ticket is one of this pool's. */
  void read(int node, Note note) {
    Customer customer = customers.get(node);
    long asOwner = customer == null ? NO_TICKET : customer.ticket;
    int member = share.memberOf(node);
    long asMember = member < 0 ? NO_TICKET : members.ticketOf(member);
    switch (note) {
      case Note.Letter(long ticket, byte[] body) when customer != null && ticket == asOwner -> {
        if (!customer.read(body, setting.plans)) {
          dismiss(node);
          offer(node);
        }
      }
      case Note.Feed feed when feed.ticket() == asMember -> {
        members.take(member, feed);
        feedingBytes += feed.events().length + Tariff.FEEDING_BYTES;
        stirred = true;
      }
      case Note.End(long ticket) when ticket == asOwner -> dismiss(node);
      case Note.End(long ticket) when ticket == asMember -> {
        members.setTicket(member, NO_TICKET);
        stirred = true;
      }
      default -> {}
    }
  }

  /** A member's new monitor feeds on from where the old one stopped, so nobody need ask again. */
  void restarted(int node) {
    int member = share.memberOf(node);
    if (member >= 0 && members.ticketOf(member) != NO_TICKET) {
      subscribe(member);
    }
    if (customers.containsKey(node)) {
      customers.remove(node).answerer.forget();
      offer(node);
    }
  }

  /** Returns when it must be looked at again. */
  long step() {
    // A pool cannot decline single obligations, so it leaves a hot key to the members, who can.
    over |= members.matcher.isOverloaded();
    members.matcher.beginStep(setting.seating.budget().workAStep());
    long nowMs = setting.pace.nowMs();
    if (stirred) {
      stirred = false;
      members.review();
      review();
    }
    if (nowMs >= retryAtMs && !over) {
      retryAtMs = nowMs + (long) RETRY_EPOCHS * setting.seating.tuning().epochMs();
      retry();
      limitMemory();
    }
    boolean beaten = beat(nowMs);
    if (members.hasNews() && (beaten || nowMs >= markAtMs)) {
      markAtMs = nowMs + setting.pace.patientMs(BETWEEN_MARKS);
      long news = members.takeNews();
      customers.values().forEach(customer -> customer.answerer.owe(news));
    }
    return Math.min(beatAtMs, members.hasNews() ? markAtMs : Long.MAX_VALUE);
  }

  void close() {
    List.copyOf(customers.keySet()).forEach(this::dismiss);
    for (int member = 0; member < share.members().size(); member++) {
      if (members.ticketOf(member) != NO_TICKET) {
        tell(share.members().get(member), new Note.End(members.ticketOf(member)));
      }
    }
  }

  /** Tells the pace that an epoch has ended, once all have fed it or the slowest are late. */
  private boolean beat(long nowMs) {
    long level = members.roll.level();
    if (level > beatenLevel) {
      beatAtMs = Math.min(beatAtMs, nowMs + setting.pace.patientMs(WAIT_FOR_FEEDS));
      if (nowMs >= beatAtMs || members.roll.mark() >= level - 1) {
        beatenLevel = level;
        beatAtMs = Long.MAX_VALUE;
        setting.pace.beat(level - 1);
        return true;
      }
    }
    return false;
  }

  /** By the clock, as the level stands still while most members are away, and the rest feed on. */
  private void limitMemory() {
    customers.values().forEach(customer -> customer.answerer.limitBacklog());
    over |= members.matcher.watches() + members.matcher.events() > setting.mostHeld;
  }

  private void review() {
    long level = members.roll.level();
    int in = members.countIn();
    if (!serving && in > 0) {
      musterFrom = Math.min(musterFrom, level);
      serving =
          !share.subject().isAtGroup()
              || in == share.members().size()
              || level >= musterFrom + MUSTER_EPOCHS;
      weighedAt = Math.max(level, share.subject().start);
      retryAtMs = serving ? Long.MIN_VALUE : retryAtMs;
    } else if (serving && level >= weighedAt + spans.review()) {
      // A leap over idle epochs says nothing of the rates.
      over |= level <= weighedAt + 2L * spans.review() && !pays((double) (level - weighedAt));
      weighedAt = level;
      feedingBytes = 0;
      customers.values().forEach(customer -> Arrays.fill(customer.asked, 0));
    }
  }

  /** Whether the last epochs would have cost at least as much without it. */
  private boolean pays(double epochs) {
    int keyBytes = share.subject().keyBytes;
    int witnesses = share.subject().isAtGroup() ? members.countIn() : 1;
    int hubs = share.subject().hubsOfAMember(setting.seating.layout());
    double direct = 0;
    double pooled = feedingBytes / epochs + (double) Tariff.MARKS_BYTES * customers.size();
    for (Customer customer : customers.values()) {
      for (int asked : customer.asked) {
        direct += witnesses * Tariff.asking(hubs * asked / epochs, keyBytes) / hubs;
      }
      pooled += Tariff.asking(Arrays.stream(customer.asked).sum() / epochs, keyBytes);
    }
    if (setting.seating.tuning().pooling() == Pooling.ALWAYS) {
      return direct > 0;
    }
    double askingAgain = (double) members.matcher.watches() * witnesses * keyBytes / spans.kept();
    return direct + askingAgain >= pooled;
  }

  private void retry() {
    if (share.subject().isAtGroup()) {
      share.members().forEach(this::invite);
    }
    for (int node = 0; serving && node < setting.seating.layout().nodes(); node++) {
      if (!customers.containsKey(node)) {
        offer(node);
      }
    }
  }

  /** A group's pool can take over what is open only if its new member feeds the recent past too. */
  private void subscribe(int member) {
    Roll.Line line = members.roll.line(member);
    if (line.next == FOREVER) {
      return; // It has closed, and fed all that there is.
    }
    int node = share.members().get(member);
    boolean withPast = line.isIn() || (serving && share.subject().isAtGroup());
    long from = withPast ? Math.max(line.next, members.oldest()) : line.next;
    members.setTicket(member, setting.tickets.applyAsLong(node));
    tell(node, new Note.Subscribe(members.ticketOf(member), share.subject().name, from, withPast));
  }

  private void offer(int node) {
    Conversation conversation = setting.conversations.with(node);
    Customer customer =
        new Customer(setting.tickets.applyAsLong(node), share, members, conversation);
    customers.put(node, customer);
    conversation.raise(customer);
    tell(node, new Note.Offer(customer.ticket, share.subject().name));
    customer.answerer.owe(0);
  }

  private void dismiss(int node) {
    Customer customer = customers.remove(node);
    if (customer != null) {
      customer.dismiss();
    }
  }

  private void tell(int node, Note note) {
    setting.conversations.with(node).tell(note.encode());
  }
}
