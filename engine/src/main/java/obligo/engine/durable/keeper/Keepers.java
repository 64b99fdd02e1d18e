package obligo.engine.durable.keeper;

import java.util.LinkedHashMap;
import java.util.Map;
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

  private Keeper of(Lasting.Share share) {
    return byShare.computeIfAbsent(share, _ -> new Keeper(context, table, questions, share));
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
    return clients.get(feed.account() - Source.FIRST_SHARE).share();
  }
}
