package obligo.monitor.pool;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.SavedEpochs;
import obligo.monitor.Seating;
import obligo.monitor.Tuning.Pooling;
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
  private final Seating seating;
  private final Layout layout;
  private final Spans spans;
  private final Subjects subjects;
  private final Conversations conversations;
  private final Pace pace;
  private final Feeds feeds;
  private final Demand demand;
  private final List<Patron> patrons = new ArrayList<>();
  private final Map<Subject, @Nullable Patron[]> byPartition = new HashMap<>();
  private boolean anyDissolved;

  public NodePools(
      Seating seating, Plans plans, SavedEpochs journal, Conversations conversations, Pace pace) {
    this.seating = seating;
    this.layout = seating.layout();
    this.spans = Spans.of(seating.tuning());
    this.subjects = new Subjects(plans);
    this.conversations = conversations;
    this.pace = pace;
    this.feeds = new Feeds(layout, journal, conversations);
    this.demand = new Demand(seating, journal);
  }

  @Override
  public @Nullable Source standIn(Question question, Event trigger, long first) {
    Subject subject = patrons.isEmpty() ? null : subjects.of(question);
    @Nullable Patron[] ofSubject = subject == null ? null : byPartition.get(subject);
    if (subject == null || ofSubject == null) {
      return null;
    }
    Patron patron = ofSubject[subject.partitionAsked(trigger, layout)];
    return patron == null ? null : patron.standIn(trigger, first, spans);
  }

  @Override
  public boolean areInUse() {
    return !patrons.isEmpty();
  }

  @Override
  public boolean havePassed(long epoch) {
    return patrons.stream().anyMatch(patron -> patron.hasPassed(epoch, spans));
  }

  @Override
  public boolean takeDissolved() {
    boolean any = anyDissolved;
    anyDissolved = false;
    return any;
  }

  /** An owner has asked this node so many obligations of one question. */
  public void asked(int owner, Question question, int obligations) {
    Subject subject = seating.tuning().pooling() == Pooling.NEVER ? null : subjects.of(question);
    if (subject != null) {
      demand.count(subject, owner, obligations);
    }
  }

  public void read(int hub, byte[] bytes) {
    if (!layout.isHub(hub)) {
      throw new BadInput("Participant " + hub + " keeps no pools");
    }
    switch (Note.decode(bytes)) {
      case Note.Letter(long ticket, byte[] body) -> {
        for (Patron patron : patrons) {
          if (patron.share.hub() == hub && patron.ticket == ticket) {
            anyDissolved |= patron.read(body);
          }
        }
      }
      case Note.Offer(long ticket, Subject.Name name) -> accept(hub, ticket, subjects.named(name));
      case Note.Subscribe subscribe ->
          feeds.subscribe(hub, subscribe, subjects.named(subscribe.subject()));
      case Note.End(long ticket) -> {
        feeds.end(hub, ticket);
        leave(patron -> patron.share.hub() == hub && patron.ticket == ticket);
      }
      case Note.Feed _, Note.Want _ -> throw new BadInput("A hub sent a note that is for hubs");
    }
  }

  /** The new hub is told nothing: it gives the same numbers to tickets of its own. */
  public void restarted(int hub) {
    feeds.restarted(hub);
    dissolve(patron -> patron.share.hub() == hub);
  }

  /** Time has passed, and epochs may have been saved. */
  public void review() {
    feeds.step();
    demand.review(
        (hub, subject, want) -> {
          Conversation conversation = conversations.with(hub);
          if (!feeds.has(hub, subject) && conversation.unsentNotes() == 0) {
            conversation.tell(want.encode());
          }
        });
    leave(this::isForsaken);
    patrons.forEach(patron -> patron.asker.review());
  }

  /** A hub that is only slow gets the time that a member would. */
  private boolean isForsaken(Patron patron) {
    boolean silent = conversations.isOverdue(patron.share.hub());
    patron.silentFromMs = silent ? Math.min(patron.silentFromMs, pace.nowMs()) : Long.MAX_VALUE;
    return silent
        && pace.nowMs() - patron.silentFromMs
            >= (long) spans.lag() * seating.tuning().epochMs() / 2;
  }

  private void accept(int hub, long ticket, @Nullable Subject subject) {
    Conversation conversation = conversations.with(hub);
    if (subject == null) {
      conversation.tell(new Note.End(ticket).encode());
      return;
    }
    leave(patron -> patron.share.hub() == hub && patron.share.subject().equals(subject));
    Patron patron = new Patron(ticket, Share.of(subject, hub, layout), conversation.askerOfPool());
    conversation.raise(patron);
    patrons.add(patron);
    place(patron.share, patron);
  }

  private void leave(Predicate<Patron> ended) {
    for (Patron patron : dissolve(ended)) {
      conversations.with(patron.share.hub()).tell(new Note.End(patron.ticket).encode());
    }
  }

  private List<Patron> dissolve(Predicate<Patron> ended) {
    List<Patron> dissolved = patrons.stream().filter(ended).toList();
    for (Patron patron : dissolved) {
      patrons.remove(patron);
      place(patron.share, null);
      patron.dissolve();
      conversations.with(patron.share.hub()).drop(patron);
      anyDissolved = true;
    }
    return dissolved;
  }

  private void place(Share share, @Nullable Patron patron) {
    byPartition
            .computeIfAbsent(share.subject(), _ -> new Patron[layout.partitions()])[
            layout.partitionOf(share.hub())] =
        patron;
  }
}
