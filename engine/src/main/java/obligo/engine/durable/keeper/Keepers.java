package obligo.engine.durable.keeper;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.Names;
import obligo.engine.durable.rows.Progress;
import obligo.engine.durable.rows.Source;
import obligo.engine.durable.settler.Feed;
import obligo.engine.durable.settler.ObligationTable;
import obligo.engine.durable.settler.RecentKeys;
import obligo.engine.durable.settler.StoredQuestions;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.protocol.Lasting;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/** The shares that one node keeps, with an {@code Account} for each owner of each. */
public final class Keepers {
  private record Client(int owner, Lasting.Share share) {
    static Client read(ByteReader in) {
      return new Client(in.readInt(), Lasting.Share.read(in));
    }

    void write(ByteWriter out) {
      out.writeVarint(owner);
      share.write(out);
    }
  }

  /** A share has had a row with the question of this stored number. */
  private record Subject(Lasting.Share share, int question) {
    static Subject read(ByteReader in) {
      return new Subject(Lasting.Share.read(in), in.readInt());
    }

    void write(ByteWriter out) {
      share.write(out);
      out.writeVarint(question);
    }
  }

  private final DurableContext context;
  private final ObligationTable table;
  private final StoredQuestions questions;
  private final Names<Client> clients;
  private final Names<Subject> subjects;
  private final Map<Lasting.Share, Keeper> byShare = new LinkedHashMap<>();

  /** By the numbers of their filters, which begin with 1. */
  private final List<Keeper> inOrder = new ArrayList<>();

  public Keepers(DurableContext context, ObligationTable table, StoredQuestions questions) {
    this.context = context;
    this.table = table;
    this.questions = questions;
    clients = new Names<>(context.tables(), Progress.CLIENT, Client::write, Client::read);
    subjects = new Names<>(context.tables(), Progress.SUBJECT, Subject::write, Subject::read);
    for (int at = 0; at < subjects.size(); at++) {
      Subject subject = subjects.get(at);
      if (questions.isKnown(subject.question())) {
        of(subject.share()).follow(questions.query(subject.question()));
      }
    }
    inOrder.forEach(keeper -> keeper.filter().noteEarlierRows());
  }

  public int accountOf(int owner, Lasting.Share share) {
    return Source.FIRST_SHARE + clients.numberOf(new Client(owner, share));
  }

  public static boolean isOfAShare(Feed feed) {
    return feed.account() >= Source.FIRST_SHARE;
  }

  /** For a feed that {@link #isOfAShare}. */
  public Keeper of(Feed feed) {
    return of(shareOf(feed));
  }

  public Keeper of(Lasting.Share share) {
    return byShare.computeIfAbsent(share, this::newKeeper);
  }

  private Keeper newKeeper(Lasting.Share share) {
    IntPredicate hasAccount =
        account -> account >= Source.FIRST_SHARE && shareOf(account).equals(share);
    inOrder.add(new Keeper(context, table, questions, share, inOrder.size() + 1, hasAccount));
    return inOrder.getLast();
  }

  public void receive(int member, Lasting.Filtering reply) {
    if (reply.number() < 1 || reply.number() > inOrder.size()) {
      throw new BadInput("A node confirms a filter that does not exist");
    }
    Keeper keeper = inOrder.get(reply.number() - 1);
    keeper.rollout().confirm(member, reply.epoch());
    keeper.filter().noteWithheld(reply.withheld());
  }

  public void restarted(int member) {
    inOrder.forEach(keeper -> keeper.rollout().restarted(member));
  }

  public @Nullable RecentKeys recentKeysOf(Lasting.@Nullable Share share) {
    return share == null ? null : of(share).recentKeys();
  }

  /** Notes what a batch of such a feed asks, as it is stored. */
  public void note(Feed feed, Lasting.Keep batch) {
    of(feed).load().count(batch);
    for (Question question : batch.obligations().questions()) {
      int number = questions.numberOf(question);
      var _ = subjects.numberOf(new Subject(shareOf(feed), number));
      of(feed).follow(questions.query(number));
    }
  }

  /** Does about so much work for each share, and returns how much. */
  public int step(int budget, long nowMs) {
    int work = 0;
    for (Keeper keeper : byShare.values()) {
      work += keeper.step(budget, nowMs);
    }
    return work;
  }

  private Lasting.Share shareOf(Feed feed) {
    return shareOf(feed.account());
  }

  private Lasting.Share shareOf(int account) {
    return clients.get(account - Source.FIRST_SHARE).share();
  }
}
