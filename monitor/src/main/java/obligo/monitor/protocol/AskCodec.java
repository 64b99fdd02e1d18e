package obligo.monitor.protocol;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import obligo.model.Epochs;
import obligo.model.FieldType;
import obligo.monitor.metrics.TrafficListener.Content;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.Obligation;
import obligo.monitor.obligation.OutgoingObligation;
import obligo.monitor.plan.AtomQuery;
import obligo.monitor.plan.Bindings;
import obligo.monitor.plan.DetachedTemplate;
import obligo.monitor.plan.Digests;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.StructuredKey;
import obligo.monitor.plan.Subformula;
import obligo.monitor.plan.Template;
import obligo.monitor.protocol.MessageModel.Field;
import obligo.monitor.protocol.MessageModel.Flag;
import org.jspecify.annotations.Nullable;

/**
 * Codes new obligations. Both ends number them in the order of the message, so no id is sent.
 *
 * <pre>
 * asks = counts [newest-anchor] (head digest [word...])... (head structured-key)... (head value...)...
 * head = template anchor [span from] [nodes]         nodes only on the way to a router
 * </pre>
 *
 * The digests ascend. Mostly only their first bits are sent, as fingerprints, and not even those if
 * the same message feeds the key. The words are those of the trigger that a settler must test with.
 */
final class AskCodec {
  /** Makes the obligations that are read. */
  interface Receiver {
    IncomingObligation create(Template template, long anchor, int span, long from, NodeSet nodes);
  }

  private static final int TEMPLATES = 1024;
  private static final int GROUPS = 512;
  private static final int MOST_ASKS = 1 << 26;
  private static final int LONGEST_FINGERPRINT = 56;

  private final MessageModel model;
  private final ValueCodec values;
  private final TemplateCodec spelling;
  private final FeedCodec feeds;
  private final DictionaryCoder<DetachedTemplate> templates;
  private final DictionaryCoder<NodeSet> groups;
  private final StructuredKeyCoder structuredKeys;
  private final Digests digests;
  private final NodeSet[] singletons;
  private final @Nullable NodeSet receiver;
  private long newestAnchor;
  private long lastHigh;
  private int lastLow;

  // The head that was coded last.
  private DictionaryCoder.@Nullable Entry<DetachedTemplate> template;
  private long anchor;
  private int span;
  private long from;
  private @Nullable NodeSet nodes;

  /** {@code receiver} is the node that is asked, or null if it is a router. */
  AskCodec(
      MessageModel model,
      ValueCodec values,
      TemplateCodec spelling,
      FeedCodec feeds,
      Digests digests,
      NodeSet[] singletons,
      @Nullable NodeSet receiver) {
    this.model = model;
    this.values = values;
    this.spelling = spelling;
    this.feeds = feeds;
    this.singletons = singletons;
    this.digests = digests;
    structuredKeys = new StructuredKeyCoder(model);
    this.receiver = receiver;
    templates = new DictionaryCoder<>(model, Field.TEMPLATE, TEMPLATES);
    groups = new DictionaryCoder<>(model, Field.GROUP, GROUPS);
  }

  /**
   * Writes obligations of atoms that go by their digests, those that have structured keys, and
   * those of subformulas.
   *
   * @param bitsOf how long an obligation's fingerprint must be, less the spare bits
   */
  void write(
      List<OutgoingObligation> atoms,
      List<OutgoingObligation> structured,
      List<OutgoingObligation> formulas,
      int spareBits,
      ToIntFunction<OutgoingObligation> bitsOf) {
    long newest = -1;
    for (List<OutgoingObligation> some : List.of(atoms, structured, formulas)) {
      for (OutgoingObligation each : some) {
        newest = Math.max(newest, each.anchor());
      }
    }
    codeCounts(atoms.size(), structured.size(), formulas.size(), newest);
    int spare = atoms.isEmpty() ? 0 : codeSpareBits(spareBits);
    var keys = new SortedKeyCoder(model, 0, atoms.size());
    for (OutgoingObligation each : atoms) {
      codeHead(each);
      int bits = codeDigest(each, codeLength(bitsOf.applyAsInt(each), spare, keys), keys);
      codeTestedWords(each);
      each.setUnchecked(bits < Digests.KEY_BITS);
    }
    for (OutgoingObligation each : structured) {
      codeHead(each);
      codeStructuredKey(each);
      each.setUnchecked(false);
    }
    for (OutgoingObligation each : formulas) {
      codeHead(each);
      codeBindings(each.template(), each.bindings());
    }
    model.endCharge();
  }

  List<IncomingObligation> read(Receiver maker) {
    int[] counts = codeCounts(0, 0, 0, 0);
    List<IncomingObligation> asked = new ArrayList<>();
    int spare = counts[0] == 0 ? 0 : codeSpareBits(0);
    var keys = new SortedKeyCoder(model, 0, counts[0]);
    for (int i = 0; i < counts[0] + counts[1] + counts[2]; i++) {
      Template read = codeHead(null);
      IncomingObligation each = maker.create(read, anchor, span, from, requireNonNull(nodes));
      Subformula formula = read.formula();
      model.require(
          (formula != null) == (i >= counts[0] + counts[1]), "a template is of the wrong kind");
      if (formula != null) {
        each.setBindings(codeBindings(read, new long[Bindings.width(formula.trigger())]));
      } else if (i >= counts[0]) {
        model.require(read.atom() == null, "a template is of the wrong kind");
        codeStructuredKey(each);
      } else {
        codeDigest(each, codeLength(0, spare, keys), keys);
        codeTestedWords(each);
      }
      asked.add(each);
    }
    return asked;
  }

  private int[] codeCounts(int atoms, int structured, int formulas, long newest) {
    int[] counts = {
      model.atMost(Field.ASKS, 0, MOST_ASKS, atoms),
      model.atMost(Field.STRUCTURED, 0, MOST_ASKS, structured),
      model.atMost(Field.FORMULAS, 0, MOST_ASKS, formulas)
    };
    if (counts[0] + counts[1] + counts[2] > 0) {
      newestAnchor = model.epoch(Field.NEWEST_ANCHOR, newestAnchor, newest);
      model.require(newestAnchor >= 0 && newestAnchor < Epochs.FOREVER, "an epoch is out of range");
    }
    return counts;
  }

  private int codeSpareBits(int bits) {
    return model.atMost(Field.KEY_BITS, 0, Long.SIZE, bits);
  }

  private Template codeHead(@Nullable Obligation given) {
    if (given != null) {
      model.charge(Content.OBLIGATION, given.template());
    }
    Template written = given == null ? null : given.template();
    template =
        templates.code(
            0, written == null ? null : written.detached(), _ -> spelling.code(written).detached());
    Template coded = written != null ? written : spelling.attach(template.value);
    int rank = template.rank();
    anchor =
        newestAnchor
            - model.number(Field.ANCHOR, given == null ? 0 : newestAnchor - given.anchor());
    model.require(anchor >= 0, "an epoch is out of range");
    from = Obligation.usualFrom(coded, anchor);
    span = 0;
    if (model.flag(
        Flag.UNUSUAL_WINDOW, rank, given != null && (given.span() > 0 || given.from() > from))) {
      span = model.atMost(Field.SPAN, 0, Integer.MAX_VALUE, given == null ? 0 : given.span());
      from += model.number(Field.SPAN, 1, given == null ? 0 : given.from() - from);
    }
    NodeSet asked = given == null ? null : given.nodes();
    if (receiver != null) {
      nodes = receiver;
    } else if (model.flag(
        Flag.AT_GROUP, coded.filterable() ? 1 : 0, asked != null && asked.size() > 1)) {
      nodes = groups.code(rank, asked, spelling::code).value;
    } else {
      nodes = singletons[model.node(0, asked == null ? 0 : asked.get(0))];
    }
    return coded;
  }

  /** A template's keys are mostly as long as its last was. */
  private int codeLength(int bits, int spare, SortedKeyCoder keys) {
    DictionaryCoder.Entry<DetachedTemplate> entry = requireNonNull(template);
    int context =
        receiver != null ? 0 : (entry.note == 0 ? 1 : 2) + (entry.value.filterable() ? 2 : 0);
    if (model.flag(Flag.WHOLE_KEY, context, bits + spare > LONGEST_FINGERPRINT)) {
      return Digests.KEY_BITS;
    }
    if (!model.flag(Flag.SAME_BITS, 0, bits == entry.note)) {
      entry.note = model.atMost(Field.KEY_BITS, 1, LONGEST_FINGERPRINT - spare, bits);
    }
    model.require(entry.note + spare <= LONGEST_FINGERPRINT, "a fingerprint is too long");
    return Math.max(entry.note + spare, keys.leastBits());
  }

  /** Codes at least so many bits of an obligation's digest, and returns how many. */
  private int codeDigest(Obligation each, int wanted, SortedKeyCoder keys) {
    FeedCodec.FedKeys fed = feeds.codeReference(requireNonNull(template), each.keyHigh());
    int bits = fed == null ? wanted : Math.max(wanted, fed.bits);
    int spare = Long.SIZE - Math.min(bits, Long.SIZE);
    long high =
        fed == null
            ? keys.code(each.keyHigh(), Long.SIZE - spare)
            : fed.fingerprint()
                | model.raw(Long.SIZE - spare - fed.bits, each.keyHigh() >>> spare) << spare;
    if (bits == Digests.KEY_BITS) {
      each.setKey(high, codeLow(high, each.keyLow()));
    } else if (each instanceof IncomingObligation read) {
      read.setFingerprint(high, bits);
    }
    return bits;
  }

  /** One event often asks about its key at several places. */
  private int codeLow(long high, int low) {
    if (high != lastHigh || !model.flag(Flag.SAME_KEY, 2, low == lastLow)) {
      lastLow = (int) model.raw(Integer.SIZE, low);
      lastHigh = high;
    }
    return lastLow;
  }

  /** They come in the order in which they were asked, so those of one event are neighbours. */
  private void codeStructuredKey(Obligation each) {
    int context = requireNonNull(template).rank();
    StructuredKey given = each instanceof OutgoingObligation sent ? sent.takeStructuredKey() : null;
    if (!model.flag(
        Flag.SAME_STRUCTURED_KEY,
        context,
        each.keyHigh() == lastHigh && each.keyLow() == lastLow)) {
      StructuredKey key = structuredKeys.code(context, given);
      long[] words = given == null ? key.words(digests) : Obligation.NO_BINDINGS;
      lastHigh = given == null ? digests.high(words, words.length) : each.keyHigh();
      lastLow = given == null ? digests.low(words, words.length) : each.keyLow();
    }
    each.setKey(lastHigh, lastLow);
  }

  private void codeTestedWords(Obligation each) {
    AtomQuery atom = each.template().atom();
    if (atom == null) {
      return;
    }
    int[] places = atom.boundWords();
    if (model.reading()) {
      each.setBindings(new long[Arrays.stream(places).max().orElse(-1) + 1]);
    }
    for (int at : places) {
      long word = model.raw(Long.SIZE, each.bindings()[at]);
      if (model.reading()) {
        each.bindings()[at] = word;
      }
    }
  }

  private long[] codeBindings(Template of, long[] bindings) {
    Subformula formula = requireNonNull(of.formula());
    for (obligo.model.Field field : formula.boundFields()) {
      int at = Bindings.offset(formula.trigger(), field);
      values.code(of.version(), field, bindings, at);
      model.require(
          field.type() != FieldType.NODE || (bindings[at] >= 0 && bindings[at] < singletons.length),
          "a node is unknown");
    }
    return bindings;
  }
}
