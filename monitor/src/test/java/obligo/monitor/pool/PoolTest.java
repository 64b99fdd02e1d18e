package obligo.monitor.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.Consumer;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Hands;
import obligo.model.Layout;
import obligo.model.SavedEpochs;
import obligo.model.Topology;
import obligo.monitor.Address;
import obligo.monitor.Budget;
import obligo.monitor.Seating;
import obligo.monitor.Throttle;
import obligo.monitor.Tuning;
import obligo.monitor.letters.Conversation;
import obligo.monitor.letters.Conversations;
import obligo.monitor.letters.Notices;
import obligo.monitor.plan.Plannings;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Question;
import obligo.monitor.post.Correspondent;
import obligo.monitor.post.Post;
import obligo.monitor.survey.StandingOrder;
import obligo.monitor.time.Pace;
import org.junit.jupiter.api.Test;

class PoolTest {
  private static final Layout LAYOUT = new Layout(List.of(0, 0, 0), 1);
  private static final int HUB = LAYOUT.hub(0);
  private static final int MOST_HELD = 1_000;
  private static final long TICKET = 0;
  private static final Rulebook RULES =
      Rulebook.of(
          Rules.compile(
              """
              event done(id: int)
              rule a on t: done at all expect eventually[1,9] done(id == t.id) at all
              """,
              new Topology(List.of("x", "y", "z"), Map.of())));

  private final Plans plans = new Plans(RULES);
  private final Pace pace = new Pace(100, 100);
  private final Desk desk = new Desk();
  private final Seating seating =
      new Seating(
          LAYOUT,
          new Address(HUB, 0),
          false,
          0,
          0,
          RULES,
          new Plannings(),
          Tuning.DEFAULT,
          Budget.DEFAULT,
          Runnable::run,
          Hands.ONE,
          Throttle.NONE);
  private final Conversations conversations =
      new Conversations(
          seating, plans, null, new Post(LAYOUT, HUB, true, (_, _) -> {}, pace, desk), pace, desk);
  private final Subject subject = new Subjects(plans).all(1).getFirst();
  private final Pool pool =
      new Pool(
          new Pool.Setting(seating, plans, conversations, pace, _ -> TICKET, MOST_HELD),
          Share.of(subject, HUB, LAYOUT));

  @Test
  void itClosesWhenFullAlthoughMostMembersAreAwayAndItsLevelStandsStill() {
    pool.step();
    for (int member = 0; member < LAYOUT.nodes(); member++) {
      pool.read(member, new Note.Feed(TICKET, 0, 0, false, new byte[0]));
    }

    feedTenEventsAnEpoch(0, MOST_HELD / 20);
    assertThat(pool.isOver()).isFalse();
    feedTenEventsAnEpoch(MOST_HELD / 20, MOST_HELD / 5);
    assertThat(pool.isOver()).isTrue();
  }

  @Test
  void aNewHubIsNotToldToEndTheTicketsOfTheOldOne() {
    NodePools node = new NodePools(seating, plans, new EmptyJournal(), conversations, pace);
    node.read(HUB, new Note.Offer(TICKET, subject.name).encode());

    node.restarted(HUB);

    assertThat(node.areInUse()).isFalse();
    assertThat(conversations.with(HUB).unsentNotes()).as("it numbers its own from 0").isZero();
  }

  private void feedTenEventsAnEpoch(long from, long to) {
    byte[] events =
        subject.write(Collections.nCopies(10, new Event(0, new long[] {1}, Event.NO_TEXTS)));
    for (long epoch = from; epoch < to; epoch++) {
      pace.tick(epoch * pace.epochMs());
      pool.read(0, new Note.Feed(TICKET, epoch, epoch + 1, false, events));
      pool.step();
    }
  }

  private record EmptyJournal(long first, long next, boolean closed) implements SavedEpochs {
    EmptyJournal() {
      this(0, 0, false);
    }

    @Override
    public Batch read(long epoch) {
      throw new NoSuchElementException();
    }

    @Override
    public Optional<byte[]> checkpoint() {
      return Optional.empty();
    }

    @Override
    public void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {}

    @Override
    public void releaseBefore(long epoch) {}
  }

  /** Nothing arrives by post. */
  private final class Desk implements Post.Office, Conversations.Listener {
    @Override
    public Correspondent correspondent(int participant) {
      return conversations.begin(participant);
    }

    @Override
    public void logMessage(Address from, byte[] message) {}

    @Override
    public void enclose(int participant, Consumer<byte[]> logMessages) {}

    @Override
    public void asked(int peer, Question question, int obligations) {}

    @Override
    public void ordered(int peer, StandingOrder order) {}

    @Override
    public void noted(int peer, byte[] note) {}

    @Override
    public void noticed(int peer, Notices notices) {}

    @Override
    public void restarted(Conversation conversation, int peer) {}
  }
}
