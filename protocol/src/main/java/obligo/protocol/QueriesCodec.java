package obligo.protocol;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import obligo.planner.Need;
import obligo.planner.QueryName;

/**
 * Numbers the queries of one direction of a session: first those of a {@link Vocabulary} that both
 * ends have, and then those that have been spelt out. Both ends begin afresh between two batches,
 * when the vocabulary changes or there are too many.
 *
 * <pre>
 * query = 1 + its number | 0, name (16 bytes), layout of its arguments
 * </pre>
 */
final class QueriesCodec {
  private static final int MOST_SPELT = 1 << 13;
  private static final Need[] NEEDS = Need.values();

  private final Vocabularies vocabularies;
  private final Object2IntOpenHashMap<QueryName> numbers = new Object2IntOpenHashMap<>(0);

  /** For each query that was spelt, its last question. */
  private final List<Question> spelt = new ArrayList<>();

  private final LongArrayList layouts = new LongArrayList(0);

  /** By whether the row has the key of the row before. */
  private final Odds odds = new Odds(2);

  /** These are ids, or each idle session would keep the queries of an old version in the heap. */
  private long inUse = Vocabulary.EMPTY.id();

  private long offered = Vocabulary.EMPTY.id();
  private int listed;

  QueriesCodec(Vocabularies vocabularies) {
    this.vocabularies = vocabularies;
  }

  /** Has the writer use this vocabulary, which the reader has, if it has it too. */
  void offer(long id) {
    offered = id;
  }

  long prefetch() {
    return odds.prefetch();
  }

  boolean mustBeginAfresh() {
    return wanted() != inUse || spelt.size() > MOST_SPELT;
  }

  void beginAfresh(MessageWriter out) {
    out.bits(wanted(), Long.SIZE);
    use(vocabularies.get(wanted()));
  }

  void beginAfresh(MessageReader in) {
    long id = in.bits(Long.SIZE);
    use(vocabularies.get(id));
    if (inUse != id) {
      throw in.bytes.bad("a batch has an unknown vocabulary");
    }
  }

  private long wanted() {
    return vocabularies.isAtHand(offered) ? offered : Vocabulary.EMPTY.id();
  }

  private void use(Vocabulary next) {
    inUse = next.id();
    listed = next.size();
    numbers.clear();
    spelt.clear();
    layouts.clear();
  }

  /** The number of a question's query, which is the next if it is not {@link #isKnown known}. */
  int numberOf(Question question) {
    int number = vocabularies.get(inUse).numberOf(question);
    return number != Vocabulary.ABSENT ? number : numbers.getOrDefault(question.query(), size());
  }

  boolean isKnown(int number) {
    return number < listed || number < size();
  }

  void write(MessageWriter out, int context, int number, Question question, long layout) {
    out.rank(odds, context, isKnown(number) ? number + 1 : 0);
    if (!isKnown(number)) {
      question.query().write(out.bytes);
      ValuesCodec.writeLayout(out, layout);
      numbers.put(question.query(), number);
      spelt.add(question);
      layouts.add(layout);
    }
  }

  int read(MessageReader in, int context) {
    int code = (int) in.within(in.rank(odds, context), 0, size());
    if (code > 0) {
      return code - 1;
    }
    spelt.add(new Question(QueryName.read(in.bytes), Need.ANY));
    layouts.add(ValuesCodec.readLayout(in));
    return size() - 1;
  }

  /** The layout that a query's arguments mostly have. */
  long layoutOf(int number) {
    int beyond = number - listed;
    return beyond < 0 ? vocabularies.get(inUse).layoutOf(number) : layouts.getLong(beyond);
  }

  Question question(int number, int need, boolean isFeed) {
    int beyond = number - listed;
    if (beyond < 0) {
      Question known = vocabularies.get(inUse).numbered(number, need);
      return isFeed ? new Question(known.query(), known.need(), true) : known;
    }
    Question last = spelt.get(beyond);
    if (last.need() != NEEDS[need] || last.isFeed() != isFeed) {
      spelt.set(beyond, new Question(last.query(), NEEDS[need], isFeed));
    }
    return spelt.get(beyond);
  }

  private int size() {
    return listed + spelt.size();
  }
}
