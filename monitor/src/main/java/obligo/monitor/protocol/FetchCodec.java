package obligo.monitor.protocol;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.Fetch;
import obligo.monitor.plan.Index;
import obligo.monitor.protocol.MessageModel.Field;
import obligo.monitor.protocol.MessageModel.Flag;
import org.jspecify.annotations.Nullable;

/**
 * Codes a rendezvous's requests for events that it was fed, and their replies.
 *
 * <pre>
 * requests = (true feed count (number-step key [fed-bits] fields)...)... false
 * replies  = (gone | [rest-of-digest] value...)... [check]
 * </pre>
 */
final class FetchCodec {
  private static final Fetch.Key[] KEYS = Fetch.Key.values();
  private static final int MOST_FETCHES = 1 << 26;

  /** What was last requested of one feed. */
  private static final class Last {
    long number;
    int fedBits;
  }

  private final MessageModel model;
  private final ValueCodec values;
  private final Int2ObjectMap<Last> byFeed = new Int2ObjectOpenHashMap<>();
  private int lastFeed;
  private long check;
  private boolean hasGuesses;

  FetchCodec(MessageModel model, ValueCodec values) {
    this.model = model;
    this.values = values;
  }

  void writeRequests(int feed, List<Fetch> fetches) {
    model.flag(Flag.HAS_FETCHES, 0, true);
    codeRequests(feed, fetches);
  }

  void endRequests() {
    model.flag(Flag.HAS_FETCHES, 0, false);
    lastFeed = 0;
  }

  /** Gives each group of fetches, and the id of their feed. */
  void readRequests(ObjIntConsumer<List<Fetch>> receiver) {
    while (model.flag(Flag.HAS_FETCHES, 0, false)) {
      List<Fetch> fetches = new ArrayList<>();
      receiver.accept(fetches, codeRequests(0, fetches));
    }
    lastFeed = 0;
  }

  /** Writes the replies that are in these fetches, or reads them in. */
  void codeReplies(Feed.Terms terms, List<Fetch> fetches) {
    Index index = terms.index();
    Fetch revealed = null;
    for (Fetch each : fetches) {
      each.isGone = model.flag(Flag.IS_GONE, 0, each.isGone);
      if (each.isGone) {
        continue;
      }
      if (each.key == Fetch.Key.WANTED) {
        codeDigest(each, revealed);
        revealed = each;
      } else if (each.key == Fetch.Key.GUESSED) {
        check = AnswerCodec.check(check, each.high, each.low);
        hasGuesses = true;
      }
      if (each.fields != 0) {
        each.row = model.reading() ? new long[index.rowWidth()] : each.row;
        values.codeRow(terms.version(), index, each.fields, each.row, 0);
      }
    }
  }

  /** Ends the replies to one message. Returns whether both ends mean the same guessed keys. */
  boolean codeCheck() {
    boolean agree = !hasGuesses || model.raw(Long.SIZE, check) == check;
    check = 0;
    hasGuesses = false;
    return agree;
  }

  private int codeRequests(int givenFeed, List<Fetch> fetches) {
    int feed = lastFeed + (int) model.signed(Field.FETCHED_FEED, 0, givenFeed - lastFeed);
    lastFeed = feed;
    int context = Math.floorMod(feed, MessageModel.CONTEXTS);
    int count = 1 + model.atMost(Field.FETCHES, context, MOST_FETCHES, fetches.size() - 1);
    Last last = byFeed.computeIfAbsent(feed, _ -> new Last());
    long number = 0;
    for (int i = 0; i < count; i++) {
      long given = model.reading() ? 0 : fetches.get(i).number;
      if (i == 0) {
        last.number += model.signed(Field.FIRST_FETCHED, context, given - last.number);
        number = last.number;
      } else {
        number -= 1 + model.number(Field.FETCH_STEP, context, number - given - 1);
      }
      if (model.reading()) {
        fetches.add(new Fetch(number));
      }
      Fetch each = fetches.get(i);
      each.key =
          KEYS[model.atMost(Field.FETCHED_KEY, context, KEYS.length - 1, each.key.ordinal())];
      if (each.key == Fetch.Key.WANTED) {
        if (!model.flag(Flag.SAME_BITS, 1, each.fedBits == last.fedBits)) {
          last.fedBits = model.atMost(Field.KEY_BITS, 2, Feed.LONGEST_FINGERPRINT, each.fedBits);
        }
        each.fedBits = last.fedBits;
      }
      each.fields = model.signed(Field.FETCHED_FIELDS, context, each.fields);
    }
    return feed;
  }

  /** A feed sends its keys in order, so events of one key are neighbours. */
  private void codeDigest(Fetch each, @Nullable Fetch previous) {
    int rest = Long.SIZE - each.fedBits;
    if (previous != null
        && model.flag(Flag.SAME_KEY, 3, each.high == previous.high && each.low == previous.low)) {
      each.high = previous.high;
      each.low = previous.low;
    } else {
      each.high = (rest == Long.SIZE ? 0 : each.high >>> rest << rest) | model.raw(rest, each.high);
      each.low = (int) model.raw(Integer.SIZE, each.low);
    }
  }
}
