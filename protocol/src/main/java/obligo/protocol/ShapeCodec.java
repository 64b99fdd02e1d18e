package obligo.protocol;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.HashCommon;
import obligo.planner.Need;

/**
 * Codes the <b>shapes</b> of one direction of a session: all of an obligation but its key, its
 * place and the values of its arguments. The row before predicts the query, and the query predicts
 * its <b>terms</b>, which are the need and the window's length. One end of a window is mostly its
 * instance's epoch, so that end is told as a step from the last, which is the <b>anchor</b>.
 *
 * <pre>
 * shape = link and the query's rank among the favourites, [query], the terms' rank, [terms],
 *         [step of the anchor], [a long window's length], [layout]
 * terms | is feed 1, layout 2, moves 1 | is due at its end 1, need 3 | looks back 1, length 7 |
 * </pre>
 */
final class ShapeCodec {
  // How a row is linked to the one before.
  static final int NEW_KEY = 0;
  static final int SAME_BUNDLE = 1;
  static final int OTHER_PLACE = 2;

  private static final int RANKS = Favourites.WAYS + 1;

  // The parts of the terms. The three greatest lengths stand for longer ones.
  private static final int LENGTH = 0x7F;
  private static final int ENDLESS = LENGTH;
  private static final int LONG = LENGTH - 1;
  private static final int AS_LONG_AS_LAST = LENGTH - 2;
  private static final int LOOKS_BACK = 1 << 7;
  private static final int WINDOW = LOOKS_BACK | LENGTH;
  private static final int NEED_SHIFT = 8;
  private static final int DUE_AT_END = 1 << 11;
  private static final int MOVES = 1 << 12;
  private static final int NO_ARGUMENTS = 1 << 13;
  private static final int OTHER_LAYOUT = 1 << 14;
  private static final int FEED = 1 << 15;
  private static final int NEEDS = Need.values().length;

  // In place of the rank of the terms.
  private static final int SPELT = Favourites.ABSENT;
  private static final int WINDOW_BEFORE = SPELT + 1;
  private static final int TERMS_BEFORE = SPELT + 2;

  /** Queries are numbered commonest first, and so many have odds of their own. */
  private static final int COMMON = 8;

  private static final int FOLLOWER_LISTS = 512;

  final QueriesCodec queries;

  private final Favourites followers = new Favourites(FOLLOWER_LISTS);
  private final Favourites usualTerms = new Favourites(256);

  /** By list of followers, whether its last two rows began with a new key. */
  private final byte[] endings = new byte[FOLLOWER_LISTS];

  private final Odds heads = new Odds(3 * 5);
  private final Odds ranks = new Odds(3 * (COMMON + 1));
  private final Odds rarities = new Odds(2);
  private final Odds needs = new Odds(Odds.SYMBOLS);
  private final Odds windows = new Odds();

  /** By whether the key is new, and whether the anchor last moved on. */
  private final Odds steps = new Odds(5);

  private int rowsOfKey;
  private int query;
  private int terms;
  private long anchor;
  private int movedOn;
  private long longLength;
  private long from;
  private long to;
  private long layout;

  ShapeCodec(Vocabularies vocabularies) {
    queries = new QueriesCodec(vocabularies);
  }

  long prefetch() {
    return followers.prefetch()
        + usualTerms.prefetch()
        + heads.prefetch()
        + ranks.prefetch()
        + rarities.prefetch()
        + needs.prefetch()
        + windows.prefetch()
        + steps.prefetch()
        + queries.prefetch();
  }

  void beginBatch() {
    rowsOfKey = 0;
  }

  void write(MessageWriter out, Obligations batch, int row, int link) {
    Question question = batch.questionOf(row);
    layout = batch.layoutOf(row);
    int next = queries.numberOf(question);
    int after = listAfterLast();
    int list = link == NEW_KEY ? 0 : after;
    int rank = queries.isKnown(next) ? followers.rankOf(list, next + 1) : Favourites.ABSENT;
    out.nibble(heads, contextOfHead(after), link * RANKS + rank);
    if (rank == Favourites.ABSENT) {
      queries.write(out, Math.min(link, 1), next, question, layout);
    }
    noteQuery(after, link, rank, next);

    long first = batch.from(row);
    long last = batch.to(row);
    int window = windowOf(first, last);
    long step = ((window & LOOKS_BACK) != 0 ? last : first) - anchor;
    int all = window | question.need().ordinal() << NEED_SHIFT | (question.isFeed() ? FEED : 0);
    all |= (batch.isDueAtEnd(row) ? DUE_AT_END : 0) | (link != NEW_KEY && step != 0 ? MOVES : 0);
    if (layout != queries.layoutOf(query)) {
      all |= layout == ValuesCodec.EMPTY ? NO_ARGUMENTS : OTHER_LAYOUT;
    }
    writeTerms(out, all, link, rank);
    if (link == NEW_KEY || step != 0) {
      out.signed(steps, contextOfStep(link), step);
    }
    if ((terms & LENGTH) == LONG) {
      longLength = last - first;
      out.number(longLength);
    }
    if ((terms & OTHER_LAYOUT) != 0) {
      ValuesCodec.writeLayout(out, layout);
    }
    to = last;
    endRow(link, step);
  }

  private int windowOf(long first, long last) {
    if (last == FOREVER) {
      return ENDLESS;
    }
    long length = last - first;
    long distance = Math.abs(first - anchor);
    // The second test finds the anchor again where all windows look back.
    boolean looksBack =
        2 * Math.abs(last - anchor) < distance || (distance > 4 && Math.abs(last - to) <= 1);
    int code = length < AS_LONG_AS_LAST ? (int) length : LONG;
    return (code == LONG && length == longLength ? AS_LONG_AS_LAST : code)
        | (looksBack ? LOOKS_BACK : 0);
  }

  private void writeTerms(MessageWriter out, int all, int link, int rankOfQuery) {
    int list = listOfTerms(link);
    int rank = usualTerms.rankOf(list, all);
    int form = rank;
    if (link != NEW_KEY && rank > 0 && all == terms) {
      form = TERMS_BEFORE;
    } else if (rank == SPELT && ((all ^ terms) & WINDOW) == 0) {
      form = WINDOW_BEFORE;
    }
    out.nibble(ranks, contextOfTerms(link, rankOfQuery), form);
    if (form == SPELT || form == WINDOW_BEFORE) {
      out.nibble(rarities, Math.min(link, 1), all / MOVES);
      out.nibble(needs, needOf(usualTerms.get(list, 0)), needOf(all));
    }
    if (form == SPELT) {
      out.octet(windows, 0, all & WINDOW);
    }
    usualTerms.note(list, rank, all);
    terms = all;
  }

  /** Reads a shape, which the other methods then tell of, and returns its link. */
  int read(MessageReader in) {
    int after = listAfterLast();
    int head = in.nibble(heads, contextOfHead(after));
    int link = (int) in.within(head / RANKS, NEW_KEY, rowsOfKey == 0 ? NEW_KEY : OTHER_PLACE);
    int rank = head % RANKS;
    int next =
        rank == Favourites.ABSENT
            ? queries.read(in, Math.min(link, 1))
            : followers.get(link == NEW_KEY ? 0 : after, rank) - 1;
    if (next < 0 || !queries.isKnown(next)) {
      throw in.bytes.bad("a row repeats a query that was never told");
    }
    noteQuery(after, link, rank, next);
    readTerms(in, link, rank);
    long step = link == NEW_KEY || (terms & MOVES) != 0 ? in.signed(steps, contextOfStep(link)) : 0;
    endRow(link, step);
    readWindow(in);
    layout = (terms & NO_ARGUMENTS) != 0 ? ValuesCodec.EMPTY : queries.layoutOf(query);
    layout = (terms & OTHER_LAYOUT) != 0 ? ValuesCodec.readLayout(in) : layout;
    return link;
  }

  private void readTerms(MessageReader in, int link, int rankOfQuery) {
    int list = listOfTerms(link);
    int form = in.nibble(ranks, contextOfTerms(link, rankOfQuery));
    if (form < SPELT) {
      terms = usualTerms.get(list, form);
    } else if (form < TERMS_BEFORE) {
      int rest = in.nibble(rarities, Math.min(link, 1)) * MOVES;
      rest |= in.nibble(needs, needOf(usualTerms.get(list, 0))) << NEED_SHIFT;
      terms = rest | (form == SPELT ? in.octet(windows, 0) : terms & WINDOW);
      var _ = in.within(need(), 0, NEEDS - 1L);
    }
    usualTerms.note(list, usualTerms.rankOf(list, terms), terms);
  }

  private void readWindow(MessageReader in) {
    int code = terms & LENGTH;
    longLength = code == LONG ? in.number() : longLength;
    long length = code < AS_LONG_AS_LAST ? code : longLength;
    from = in.within((terms & LOOKS_BACK) != 0 ? anchor - length : anchor, 0, FOREVER - 1);
    to = code == ENDLESS ? FOREVER : in.within(from + length, from, FOREVER);
  }

  /** A number for the query, which holds only within this session. */
  int query() {
    return query;
  }

  Question question() {
    return queries.question(query, need(), (terms & FEED) != 0);
  }

  long from() {
    return from;
  }

  long to() {
    return to;
  }

  boolean isDueAtEnd() {
    return (terms & DUE_AT_END) != 0;
  }

  long layout() {
    return layout;
  }

  private int need() {
    return needOf(terms & ~DUE_AT_END);
  }

  /** The need, and whether it is due at the end. */
  private static int needOf(int ofTerms) {
    return ofTerms >> NEED_SHIFT & (Odds.SYMBOLS - 1);
  }

  /** List 0 is for the queries that a key begins with. */
  private int listAfterLast() {
    return Math.max(1, followers.listOf(HashCommon.murmurHash3(query << Short.SIZE | terms)));
  }

  private int listOfTerms(int link) {
    return usualTerms.listOf(2 * query + Math.min(link, 1));
  }

  private int contextOfHead(int after) {
    return rowsOfKey == 0 ? 0 : 5 * Math.min(rowsOfKey, 2) + endings[after];
  }

  private int contextOfTerms(int link, int rankOfQuery) {
    return 3 * Math.min(query, COMMON) + (link == NEW_KEY ? 0 : 1 + Math.min(rankOfQuery, 1));
  }

  private int contextOfStep(int link) {
    return rowsOfKey == 0 ? 4 : 2 * Math.min(link, 1) + movedOn;
  }

  private void noteQuery(int after, int link, int rank, int next) {
    followers.note(link == NEW_KEY ? 0 : after, rank, next + 1);
    if (rowsOfKey > 0) {
      endings[after] = (byte) (1 + 2 * (~endings[after] & 1) + (link == NEW_KEY ? 1 : 0));
    }
    query = next;
  }

  private void endRow(int link, long step) {
    rowsOfKey = link == NEW_KEY ? 1 : rowsOfKey + 1;
    anchor += step;
    movedOn = step == 0 ? movedOn : step > 0 ? 1 : 0;
  }
}
