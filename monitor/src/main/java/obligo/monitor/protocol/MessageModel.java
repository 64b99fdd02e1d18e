package obligo.monitor.protocol;

import static obligo.model.Epochs.FOREVER;

import obligo.formats.Zigzag;
import obligo.model.BadInput;
import obligo.model.Prefetch;
import obligo.monitor.metrics.TrafficListener;
import obligo.monitor.metrics.TrafficListener.Content;
import obligo.verdicts.coding.BitModel;
import obligo.verdicts.coding.Coder;
import org.jspecify.annotations.Nullable;

/**
 * The odds of one direction of a session, and the coder of the message at hand. As with {@link
 * Coder}, each method writes the value that it is given or ignores it and reads one, so one piece
 * of code can describe a field for both ends.
 */
final class MessageModel {
  /** How many contexts a field can tell apart. A higher one shares the odds of a lower. */
  static final int CONTEXTS = 16;

  /** Each has odds of its own. */
  enum Field {
    RARE,
    LEASE,
    LOW_WATERMARK,
    CONSUMED,
    ASK_AGE,
    ANSWER_AGE,
    EPOCH_AGE,
    ENDED,
    ENDED_AGE,
    ASKS,
    FORMULAS,
    NEWEST_ANCHOR,
    ANCHOR,
    SPAN,
    TEMPLATE,
    GROUP,
    MEMBER_STEP,
    STRUCTURED,
    SHAPE,
    NUMBER_STEP,
    KEY_STEP,
    KEY_BITS,
    CANCELLED,
    ANSWERS,
    FIRST_ID,
    ID_STEP,
    STATUS,
    SLOT,
    MATCH_EPOCH,
    AMOUNT,
    NUMBER_VALUE,
    WIDE_VALUE,
    FED_KEYS,
    FED_EPOCH,
    FED_THROUGH,
    FED_POSITION,
    FETCHED_FEED,
    FETCHES,
    FIRST_FETCHED,
    FETCH_STEP,
    FETCHED_KEY,
    FETCHED_FIELDS,
    WATERMARK,
    COVERED,
    EXCEPTIONS,
    EXCEPTION_STEP,
    EXCEPTION_EPOCH,
    EXCEPTION_COVERED
  }

  enum Flag {
    HAS_NOTICES,

    HAS_SUBSCRIPTIONS,
    HAS_ANSWERS,
    HAS_GAPS,
    HAS_DENSITY,
    UNUSUAL_WINDOW,
    AT_GROUP,
    WHOLE_KEY,
    SAME_KEY,
    SAME_STRUCTURED_KEY,
    SAME_BITS,
    HAS_MATCH,
    ANOTHER_MATCH,
    IS_CONSTANT,
    FEED_RESTARTS,
    EPOCHS_DIFFER,
    IS_FED,
    SAME_FEED,
    HAS_FETCHES,
    IS_GONE,
    HAS_SERVED
  }

  private final int nodes;

  /** For each field and context that has been used, one more than its place in the odds. */
  private final short[] places = new short[Field.values().length * CONTEXTS];

  /**
   * Of all numbers, in one array, since a hub has hundreds of sessions and few are in its cache.
   */
  private BitModel odds = new BitModel(0);

  private int placesUsed;
  private final BitModel flags = new BitModel(Flag.values().length * CONTEXTS);
  private final @Nullable BitModel[] nodeOdds = new BitModel[2];
  private Coder coder = Coder.writer();

  // What the bits since chargedFrom have been spent on.
  private TrafficListener listener = TrafficListener.NONE;
  private Content content = Content.OBLIGATION;
  private @Nullable Object subject;
  private long chargedFrom;

  MessageModel(int nodes) {
    this.nodes = nodes;
  }

  void begin(Coder next) {
    coder = next;
    long read = 0;
    for (int place = 0; place < placesUsed; place++) {
      read += Coder.prefetchNumber(odds, place);
    }
    Prefetch.keep(read);
  }

  /** Has this listener told what the bits of messages are spent on. */
  void reportTo(TrafficListener to) {
    listener = to;
  }

  /**
   * Charges what follows to a template or an index, until the next charge or {@link #endCharge}.
   */
  void charge(Content next, Object nextSubject) {
    endCharge();
    content = next;
    subject = nextSubject;
    chargedFrom = coder.bits();
  }

  void endCharge() {
    if (subject != null) {
      listener.bitsSent(content, subject, coder.bits() - chargedFrom);
      subject = null;
    }
  }

  boolean reading() {
    return coder.reading();
  }

  int nodes() {
    return nodes;
  }

  /** A number from 0 to {@code FOREVER}. */
  long number(Field field, long value) {
    return number(field, 0, value);
  }

  long number(Field field, int context, long value) {
    int place = placeOf(field, context);
    return coder.number(odds, place, 4 * FOREVER, value);
  }

  int atMost(Field field, int context, int max, int value) {
    return (int) atMost(field, context, (long) max, (long) value);
  }

  long atMost(Field field, int context, long max, long value) {
    int place = placeOf(field, context);
    return coder.number(odds, place, max, value);
  }

  /** Any 64 bits. It is short if the number is near zero. */
  long signed(Field field, int context, long value) {
    int place = placeOf(field, context);
    return Zigzag.decode(coder.number(odds, place, Zigzag.encode(value)));
  }

  /** An epoch from -1 to {@code FOREVER}, as a step from one that both ends know. */
  long epoch(Field field, long reference, long value) {
    long epoch = reference + signed(field, 0, value - reference);
    require(epoch >= -FOREVER && epoch <= FOREVER, "an epoch is out of range");
    return epoch;
  }

  boolean flag(Flag flag, int context, boolean value) {
    return coder.flag(flags, flag.ordinal() * CONTEXTS + Math.min(context, CONTEXTS - 1), value);
  }

  /** The number of a node. {@code kind} is 0 or 1, and keeps two uses apart. */
  int node(int kind, int node) {
    BitModel ofKind = nodeOdds[kind];
    if (ofKind == null) {
      ofKind = new BitModel(Coder.symbolContexts(nodes));
      nodeOdds[kind] = ofKind;
    }
    return coder.symbol(ofKind, 0, nodes, node);
  }

  long raw(int bits, long value) {
    return coder.raw(bits, value);
  }

  void require(boolean holds, String fault) {
    if (!holds) {
      throw new BadInput("In a message, " + fault);
    }
  }

  /** The bits that it takes to number so many things. */
  static int bitsFor(long count) {
    return Long.SIZE - Long.numberOfLeadingZeros(Math.max(count, 1) - 1);
  }

  private int placeOf(Field field, int context) {
    int at = field.ordinal() * CONTEXTS + Math.min(context, CONTEXTS - 1);
    if (places[at] == 0) {
      places[at] = (short) ++placesUsed;
      if (odds.contexts() < placesUsed * Coder.NUMBER_CONTEXTS) {
        odds = odds.resized((placesUsed + placesUsed / 4 + 4) * Coder.NUMBER_CONTEXTS);
      }
    }
    return places[at] - 1;
  }
}
