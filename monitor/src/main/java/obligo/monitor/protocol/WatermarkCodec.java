package obligo.monitor.protocol;

import static obligo.model.Epochs.FOREVER;
import static obligo.monitor.obligation.ServedIndexes.NOT_SERVED;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.obligation.Gaps;
import obligo.monitor.obligation.KeyDensity;
import obligo.monitor.obligation.ServedIndexes;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.protocol.MessageModel.Field;
import obligo.monitor.protocol.MessageModel.Flag;

/** Codes watermarks, gaps and the density of keys, each against what the session last carried. */
final class WatermarkCodec {
  private static final int DENSITY = 10;
  private static final int GAPS = 11;

  private final MessageModel model;
  private final Map<Integer, Gaps> toldGaps = new HashMap<>();
  private Map<Integer, Gaps> lastGaps = Map.of();
  private long epoch = -1;
  private ServedIndexes served = ServedIndexes.NONE;
  private KeyDensity density = KeyDensity.UNKNOWN;

  WatermarkCodec(MessageModel model) {
    this.model = model;
  }

  /** {@code consumed} is how many messages the sender has read. */
  Watermarks code(Watermarks given, long consumed) {
    epoch = model.epoch(Field.WATERMARK, epoch, given.epoch());
    long behind = model.number(Field.COVERED, consumed - given.messages());
    model.require(behind <= consumed, "a watermark is out of range");
    long messages = consumed - behind;
    int count = model.atMost(Field.EXCEPTIONS, 0, model.nodes(), given.nodes().length);
    if (count == 0) {
      return Watermarks.of(epoch, messages);
    }
    boolean reading = model.reading();
    var read = new Watermarks(epoch, messages, new int[count], new long[count], new long[count]);
    int node = -1;
    for (int i = 0; i < count; i++) {
      int step = reading ? 0 : given.nodes()[i] - node - 1;
      node +=
          1 + model.atMost(Field.EXCEPTION_STEP, MessageModel.bitsFor(count), model.nodes(), step);
      read.nodes()[i] = node;
      read.epochs()[i] = model.epoch(Field.EXCEPTION_EPOCH, epoch, reading ? 0 : given.epochs()[i]);
      read.counts()[i] =
          messages
              + model.signed(
                  Field.EXCEPTION_COVERED, 0, reading ? 0 : given.counts()[i] - messages);
      model.require(
          node < model.nodes() && read.counts()[i] <= consumed, "a watermark is out of range");
    }
    return read;
  }

  KeyDensity code(KeyDensity given) {
    if (model.flag(Flag.HAS_DENSITY, 0, !given.equals(density))) {
      density =
          new KeyDensity(
              model.atMost(Field.RARE, DENSITY, Long.SIZE, given.eventBits()),
              model.atMost(Field.RARE, DENSITY, Long.SIZE, given.stateBits()));
    }
    return density;
  }

  /** Codes only the indexes that have changed. */
  @SuppressWarnings("ReferenceEquality") // The object is replaced whenever it changes.
  ServedIndexes code(ServedIndexes given) {
    if (!model.flag(Flag.HAS_SERVED, 0, given != served)) {
      return served;
    }
    int partitions =
        1 + model.atMost(Field.RARE, DENSITY, Integer.MAX_VALUE - 1, given.partitions() - 1);
    int partition = model.atMost(Field.RARE, DENSITY, partitions - 1, given.partition());
    var bits = new Int2IntOpenHashMap(served.eventBits());
    int[] changed =
        model.reading()
            ? new int[0]
            : IntStream.concat(bits.keySet().intStream(), given.eventBits().keySet().intStream())
                .filter(
                    each ->
                        bits.getOrDefault(each, NOT_SERVED)
                            != given.eventBits().getOrDefault(each, NOT_SERVED))
                .distinct()
                .sorted()
                .toArray();
    for (int i = 0; model.flag(Flag.HAS_SERVED, 1, i < changed.length); i++) {
      int signature = (int) model.raw(Integer.SIZE, model.reading() ? 0 : changed[i]);
      int now =
          model.atMost(
                  Field.RARE,
                  DENSITY,
                  Long.SIZE,
                  given.eventBits().getOrDefault(signature, NOT_SERVED) + 1)
              - 1;
      var _ = now == NOT_SERVED ? bits.remove(signature) : bits.put(signature, now);
    }
    served = model.reading() ? new ServedIndexes(partition, partitions, bits) : given;
    return served;
  }

  /** Writes what the reader has not been told. */
  @SuppressWarnings("ReferenceEquality") // The map is replaced whenever it changes.
  void writeGaps(Map<Integer, Gaps> all) {
    if (all != lastGaps) {
      all.forEach(
          (node, gaps) -> {
            Gaps told = toldGaps.getOrDefault(node, Gaps.NONE);
            if (!gaps.equals(told)) {
              model.flag(Flag.HAS_GAPS, 0, true);
              model.node(1, node);
              code(gaps.declared().without(told.declared()));
              code(gaps.restates().without(told.restates()));
              code(gaps.keepingStates().without(told.keepingStates()));
              model.number(Field.RARE, GAPS, gaps.firstReadable());
              toldGaps.put(node, gaps);
            }
          });
      lastGaps = all;
    }
    model.flag(Flag.HAS_GAPS, 0, false);
  }

  void readGaps(BiConsumer<Integer, Gaps> receiver) {
    while (model.flag(Flag.HAS_GAPS, 0, false)) {
      int node = model.node(1, 0);
      Gaps told = toldGaps.getOrDefault(node, Gaps.NONE);
      var gaps =
          new Gaps(
              told.declared().union(code(EpochSet.NONE)),
              told.restates().union(code(EpochSet.NONE)),
              told.keepingStates().union(code(EpochSet.NONE)),
              Math.min(FOREVER, model.number(Field.RARE, GAPS, 0)));
      toldGaps.put(node, gaps);
      receiver.accept(node, gaps);
    }
  }

  private EpochSet code(EpochSet given) {
    var epochs = new EpochSet.Builder();
    long end = 0;
    int runs = model.atMost(Field.RARE, GAPS + 1, Integer.MAX_VALUE, given.runs());
    for (int run = 0; run < runs; run++) {
      long start =
          end + model.number(Field.RARE, GAPS, model.reading() ? 0 : given.start(run) - end);
      model.require(start < FOREVER, "a gap is out of range");
      end =
          start + model.number(Field.RARE, GAPS + 2, model.reading() ? 0 : given.end(run) - start);
      model.require(start < end && end <= FOREVER, "a gap is out of range");
      epochs.add(start, end);
    }
    return epochs.build();
  }
}
