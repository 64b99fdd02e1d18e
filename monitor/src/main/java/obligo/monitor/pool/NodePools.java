package obligo.monitor.pool;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.SavedEpochs;
import obligo.monitor.Seating;
import obligo.monitor.Tuning.Pooling;
import obligo.monitor.bits.BitReader;
import obligo.monitor.letters.Asker;
import obligo.monitor.letters.Conversation;
import obligo.monitor.letters.Conversations;
import obligo.monitor.owner.Source;
import obligo.monitor.owner.StandIns;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Question;
import obligo.monitor.time.Pace;
import org.jspecify.annotations.Nullable;

/** A node's dealings with pools: as an owner that asks them, and as a member that feeds them. */
public final class NodePools implements StandIns {
  /** A pool has forgotten older epochs, so an owner that is catching up asks the members. */
  private static final int RECENT_EPOCHS = 16;

  /** The keys of a subject that one hub pools. */
  private record Share(Subject subject, int hub) {}

  private record Account(long ticket, long from, Asker asker) implements Conversation.Topic {
    @Override
    public boolean hasNote() {
      return asker.hasLetter();
    }

    @Override
    public byte[] writeNote() {
      return Note.ASKS.write(ticket, asker::write);
    }
  }

  private final Layout layout;
  private final Pooling pooling;
  private final Subjects subjects;
  private final Conversations conversations;
  private final Pace pace;
  private final Feeds feeds;
  private final Map<Share, Account> accounts = new LinkedHashMap<>();
  private boolean anyDissolved;

  public NodePools(
      Seating seating, Plans plans, SavedEpochs journal, Conversations conversations, Pace pace) {
    this.layout = seating.layout();
    this.pooling = seating.tuning().pooling();
    this.subjects = new Subjects(plans);
    this.conversations = conversations;
    this.pace = pace;
    this.feeds = new Feeds(seating, journal, conversations);
  }

  @Override
  public @Nullable Source standIn(Question question, Event trigger, long first) {
    Subject subject = accounts.isEmpty() ? null : subjects.of(question);
    if (subject == null) {
      return null;
    }
    int hub =
        layout.hub(Subject.partitionOf(question.strand().keyHash(trigger), layout.partitions()));
    Account account = accounts.get(new Share(subject, hub));
    if (account == null) {
      return null;
    }
    long now = Math.max(pace.epoch(), account.asker.ended());
    return first >= Math.max(account.from, now - subject.lookBack - RECENT_EPOCHS)
        ? account.asker
        : null;
  }

  @Override
  public boolean takeDissolved() {
    boolean any = anyDissolved;
    anyDissolved = false;
    return any;
  }

  /** This node has been asked so many obligations of one question. */
  public void asked(Question question, int obligations) {
    Subject subject = pooling == Pooling.NEVER ? null : subjects.of(question);
    if (subject != null) {
      feeds.countAsks(subject, obligations);
    }
  }

  public void read(int hub, byte[] bytes) {
    BitReader in = new BitReader(bytes);
    in.require(layout.isHub(hub));
    Note note = Note.read(in);
    long ticket = Note.readTicket(in);
    switch (note) {
      case SUBSCRIBE, OFFER -> accept(hub, note, ticket, in);
      case ANSWERS -> {
        for (Account account : accounts.values()) {
          if (account.asker.node() == hub && account.ticket == ticket) {
            account.asker.read(in);
          }
        }
      }
      case END -> {
        feeds.end(hub, ticket);
        dissolve(account -> account.asker.node() == hub && account.ticket == ticket);
      }
      case ASKS, FEED, WANT -> in.require(false);
    }
  }

  public void restarted(int hub) {
    feeds.restarted(hub);
    dissolve(account -> account.asker.node() == hub);
  }

  /** Time has passed, and the epochs before {@code next} have ended here. */
  public void review(long next, boolean closed) {
    feeds.step(next, closed);
    if (!accounts.isEmpty()) {
      dissolve(account -> conversations.isOverdue(account.asker.node()));
    }
    accounts.values().forEach(account -> account.asker.review());
  }

  private void accept(int hub, Note note, long ticket, BitReader in) {
    Subject subject = subjects.readName(in);
    long from = in.readSmall();
    Conversation conversation = conversations.with(hub);
    if (subject == null) {
      conversation.tell(Note.end(ticket));
    } else if (note == Note.SUBSCRIBE) {
      feeds.subscribe(hub, ticket, subject, from);
    } else if (!accounts.containsKey(new Share(subject, hub))) {
      Account account = new Account(ticket, from, conversation.askerOfPool());
      conversation.raise(account);
      accounts.put(new Share(subject, hub), account);
    }
  }

  private void dissolve(Predicate<Account> ended) {
    for (var entry : List.copyOf(accounts.entrySet())) {
      Account account = entry.getValue();
      if (ended.test(account)) {
        Conversation conversation = conversations.with(account.asker.node());
        accounts.remove(entry.getKey());
        account.asker.dissolve();
        conversation.drop(account);
        conversation.tell(Note.end(account.ticket));
        anyDissolved = true;
      }
    }
  }
}
