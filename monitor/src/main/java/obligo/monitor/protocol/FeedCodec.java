package obligo.monitor.protocol;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import obligo.monitor.obligation.Feed;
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

  void readChanges(Consumer<Change> receiver) {
    while (model.flag(Flag.HAS_SUBSCRIPTIONS, 0, false)) {
      receiver.accept(code(new Change(0, null, 0)));
    }
  }

  /** {@code watermark} is the last epoch that the keys can be of. */
  void write(int id, boolean ofState, Feed.Keys keys, int bits, long watermark) {
    codeRestart(keys.restartsAt());
    long[] digests = keys.digests().elements();
    int[] order = IntStream.range(0, keys.digests().size()).toArray();
    IntArrays.unstableSort(
        order, (one, other) -> Long.compareUnsigned(digests[one], digests[other]));
    boolean hasOld =
        keys.epochs()
            .longStream()
            .anyMatch(epoch -> epoch < watermark - Feed.Keys.EPOCH_SLACK || epoch > watermark);
    boolean isExact = !ofState && model.flag(Flag.FEED_IS_EXACT, 0, hasOld);
    var coder = new SortedKeyCoder(model, 1, codeCount(id, order.length));
    for (int i : order) {
      coder.code(digests[i], Math.max(bits, coder.leastBits()));
      if (isExact) {
        model.signed(Field.FED_EPOCH, 0, keys.epochs().getLong(i) - watermark);
      }
    }
  }

  Feed.Keys read(int id, boolean ofState, int bits, long watermark) {
    var keys = new Feed.Keys(codeRestart(0), new LongArrayList(), new LongArrayList());
    boolean isExact = !ofState && model.flag(Flag.FEED_IS_EXACT, 0, false);
    int count = codeCount(id, 0);
    var coder = new SortedKeyCoder(model, 1, count);
    for (int i = 0; i < count; i++) {
      keys.digests().add(coder.code(0, Math.max(bits, coder.leastBits())));
      if (!ofState) {
        keys.epochs().add(isExact ? model.epoch(Field.FED_EPOCH, watermark, 0) : watermark);
      }
    }
    return keys;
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
    int bits = model.atMost(Field.KEY_BITS, 2, Integer.SIZE, given.bits);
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
            model.number(Field.RARE, FROM, terms == null ? 0 : terms.from())),
        bits);
  }

  private int small(int value) {
    return model.atMost(Field.RARE, SUBSCRIPTION, Integer.MAX_VALUE - 1, value);
  }
}
