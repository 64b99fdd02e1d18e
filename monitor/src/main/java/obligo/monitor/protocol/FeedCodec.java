package obligo.monitor.protocol;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import obligo.model.BadInput;
import obligo.model.Epochs;
import obligo.monitor.obligation.Feed;
import obligo.monitor.plan.DetachedTemplate;
import obligo.monitor.protocol.MessageModel.Field;
import obligo.monitor.protocol.MessageModel.Flag;
import org.jspecify.annotations.Nullable;

/** Codes subscriptions to feeds, and the keys that are fed. */
final class FeedCodec {
  private static final int SUBSCRIPTION = 14;
  private static final int FROM = 15;
  private static final int MOST_KEYS = 1 << 28;

  /**
   * A new subscription, a new length for the fingerprints of one, or its end.
   *
   * @param terms only for a new one
   * @param bits 0 for its end
   */
  record Change(int id, Feed.@Nullable Terms terms, int bits) {}

  /** The keys of one feed in the message at hand. */
  static final class FedKeys {
    private final int id;
    private final LongArrayList digests;
    final int bits;
    private int cursor;

    private FedKeys(int id, LongArrayList digests, int bits) {
      this.id = id;
      this.digests = digests;
      this.bits = bits;
    }

    /** The fingerprint that was last referred to. */
    long fingerprint() {
      return digests.getLong(cursor) & -1L << (Long.SIZE - bits);
    }

    /** Where a digest is, from the cursor on, or a negative number. */
    private int placeOf(long high) {
      return LongArrays.binarySearch(
          digests.elements(), cursor, digests.size(), high, Long::compareUnsigned);
    }
  }

  private final List<FedKeys> inMessage = new ArrayList<>();
  private final MessageModel model;
  private final TemplateCodec spelling;

  FeedCodec(MessageModel model, TemplateCodec spelling) {
    this.model = model;
    this.spelling = spelling;
  }

  void writeChanges(List<Change> changes) {
    for (Change change : changes) {
      model.flag(Flag.HAS_SUBSCRIPTIONS, 0, true);
      code(change);
    }
    model.flag(Flag.HAS_SUBSCRIPTIONS, 0, false);
  }

  List<Change> readChanges() {
    List<Change> changes = new ArrayList<>(0);
    while (model.flag(Flag.HAS_SUBSCRIPTIONS, 0, false)) {
      changes.add(code(new Change(0, null, 0)));
    }
    return changes;
  }

  /** Forgets the keys of the last message. */
  void beginMessage() {
    inMessage.clear();
  }

  /** {@code now} is an epoch that both ends know, and that most keys are near. */
  void write(int id, Feed.Terms terms, Feed.Keys keys, int bits, long now) {
    code(id, terms, keys, bits, now);
  }

  Feed.Keys read(int id, Feed.Terms terms, int bits, long now) {
    return code(id, terms, new Feed.Keys(0, new LongArrayList(), new LongArrayList()), bits, now);
  }

  /**
   * An event that triggers rules is often fed too, and then its obligations need not repeat its
   * key. Codes whether a key is among this message's, and which. Keys must come in ascending order.
   *
   * @param template its hint is the feed that its last such key was in
   * @return the keys that have it, with their cursor on it, or null
   */
  @Nullable FedKeys codeReference(DictionaryCoder.Entry<DetachedTemplate> template, long high) {
    if (inMessage.isEmpty()) {
      return null;
    }
    FedKeys fed = model.reading() ? null : feedWith(high);
    if (!model.flag(Flag.IS_FED, template.hint < 0 ? 0 : 1, fed != null)) {
      template.hint = -1;
      return null;
    }
    if (template.hint < 0
        || !model.flag(Flag.SAME_FEED, 0, fed != null && fed.id == template.hint)) {
      template.hint =
          model.atMost(Field.FETCHED_FEED, 1, Integer.MAX_VALUE, fed == null ? 0 : fed.id);
    }
    for (FedKeys each : inMessage) {
      if (each.id == template.hint) {
        int step = model.reading() ? 0 : each.placeOf(high) - each.cursor;
        each.cursor +=
            model.atMost(
                Field.FED_POSITION,
                each.id % MessageModel.CONTEXTS,
                each.digests.size() - 1 - each.cursor,
                step);
        return each;
      }
    }
    throw new BadInput("In a message, a key refers to none");
  }

  /** The one with the longest fingerprints. */
  private @Nullable FedKeys feedWith(long high) {
    FedKeys best = null;
    for (FedKeys each : inMessage) {
      best = (best == null || each.bits > best.bits) && each.placeOf(high) >= 0 ? each : best;
    }
    return best;
  }

  private Feed.Keys code(int id, Feed.Terms terms, Feed.Keys given, int bits, long now) {
    long through =
        terms.comesInSlices() ? model.epoch(Field.FED_THROUGH, now, given.through()) : FOREVER;
    long restartsAt = codeRestart(given.restartsAt());
    LongArrayList digests = given.digests();
    int count = codeCount(id, digests.size());
    if (count == 0) {
      return new Feed.Keys(restartsAt, digests, given.epochs(), through);
    }
    var coder = new SortedKeyCoder(model, 1, count);
    for (int i = 0; i < count; i++) {
      long digest =
          coder.code(model.reading() ? 0 : digests.getLong(i), Math.max(bits, coder.leastBits()));
      if (model.reading()) {
        digests.add(digest & -1L << (Long.SIZE - bits));
      }
    }
    if (!terms.index().ofState()) {
      codeEpochs(given.epochs(), count, now);
    }
    inMessage.add(new FedKeys(id, digests, bits));
    return new Feed.Keys(restartsAt, digests, given.epochs(), through);
  }

  private void codeEpochs(LongArrayList epochs, int count, long now) {
    long newest = -1;
    long oldest = FOREVER;
    for (int i = 0; i < epochs.size(); i++) {
      newest = Math.max(newest, epochs.getLong(i));
      oldest = Math.min(oldest, epochs.getLong(i));
    }
    newest = model.epoch(Field.FED_EPOCH, now, newest);
    boolean differ = count > 1 && model.flag(Flag.EPOCHS_DIFFER, 0, oldest < newest);
    for (int i = 0; i < count; i++) {
      long age =
          differ
              ? model.number(Field.FED_EPOCH, 1, model.reading() ? 0 : newest - epochs.getLong(i))
              : 0;
      model.require(age <= newest && newest <= Epochs.MAX, "an epoch is out of range");
      if (model.reading()) {
        epochs.add(newest - age);
      }
    }
  }

  private int codeCount(int id, int count) {
    return model.atMost(Field.FED_KEYS, id % MessageModel.CONTEXTS, MOST_KEYS, count);
  }

  private long codeRestart(long epoch) {
    return model.flag(Flag.FEED_RESTARTS, 0, epoch != Feed.Keys.CONTINUES)
        ? model.number(Field.RARE, FROM, epoch)
        : Feed.Keys.CONTINUES;
  }

  private Change code(Change given) {
    int id = small(given.id);
    int bits = model.atMost(Field.KEY_BITS, 2, Feed.LONGEST_FINGERPRINT, given.bits);
    Feed.Terms terms = given.terms;
    if (small(terms == null ? 0 : 1) == 0) {
      return new Change(id, null, bits);
    }
    int version = spelling.version(terms == null ? 1 : terms.version());
    return new Change(
        id,
        new Feed.Terms(
            version,
            spelling.index(version, terms == null ? null : terms.index()),
            small(terms == null ? 0 : terms.partition()),
            1 + small(terms == null ? 0 : terms.partitions() - 1),
            model.number(Field.RARE, FROM, terms == null ? 0 : terms.from()),
            codeUntil(terms == null ? FOREVER : terms.until())),
        bits);
  }

  private long codeUntil(long epoch) {
    return model.flag(Flag.HAS_SUBSCRIPTIONS, 1, epoch < FOREVER)
        ? model.epoch(Field.FED_THROUGH, 0, epoch)
        : FOREVER;
  }

  private int small(int value) {
    return model.atMost(Field.RARE, SUBSCRIPTION, Integer.MAX_VALUE - 1, value);
  }
}
