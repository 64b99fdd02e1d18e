package obligo.monitor.protocol;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import obligo.model.Epochs;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.Obligation;
import obligo.monitor.obligation.Status;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Template;
import obligo.monitor.protocol.MessageModel.Field;
import obligo.monitor.protocol.MessageModel.Flag;
import org.jspecify.annotations.Nullable;

/**
 * Codes one answer, after the id of its obligation.
 *
 * <pre>
 * answer = (true slot [node] epoch (amount | value...))... false status
 * </pre>
 */
final class AnswerCodec {
  private static final Status[] STATUSES = Status.values();

  private final MessageModel model;
  private final ValueCodec values;
  private long[] row = new long[0];
  private long lastFirstId;

  AnswerCodec(MessageModel model, ValueCodec values) {
    this.model = model;
    this.values = values;
  }

  /** Codes the ids of a message's answers, which ascend. {@code previous} is -1 for the first. */
  long id(long previous, long id) {
    if (previous < 0) {
      lastFirstId += model.signed(Field.FIRST_ID, 0, id - lastFirstId);
      return lastFirstId;
    }
    return previous + 1 + model.number(Field.ID_STEP, id - previous - 1);
  }

  /** {@code now} is an epoch that both ends know, and that most matches are near. */
  void write(Obligation asked, @Nullable Matches matches, Status status, long now) {
    int size = matches == null ? 0 : matches.size();
    int context = contextOf(asked);
    for (int i = 0; codeMore(i, context, i < size); i++) {
      codeMatch(asked, requireNonNull(matches), i, now);
    }
    codeStatus(asked, size > 0, status);
  }

  /** Reads the matches. {@link #readStatus} must follow. */
  @Nullable Matches readMatches(Obligation asked, long now) {
    Matches matches = null;
    int context = contextOf(asked);
    for (int i = 0; codeMore(i, context, false); i++) {
      matches = matches == null ? new Matches(asked.template()) : matches;
      codeMatch(asked, matches, i, now);
    }
    return matches;
  }

  Status readStatus(Obligation asked, boolean hadMatches) {
    Status status = codeStatus(asked, hadMatches, Status.UNCHANGED);
    model.require(status.isTruth() == asked.isFormula(), "an answer is of the wrong kind");
    return status;
  }

  /**
   * A check of the whole keys that a message's fingerprints were bound to, taken in their order.
   */
  static long check(long soFar, long high, int low) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(soFar + low) + high);
  }

  private boolean codeMore(int soFar, int context, boolean more) {
    return model.flag(soFar == 0 ? Flag.HAS_MATCH : Flag.ANOTHER_MATCH, context, more);
  }

  /** Writes the match at {@code i}, or reads one and adds it. */
  private void codeMatch(Obligation asked, Matches matches, int i, long now) {
    boolean reading = model.reading();
    Template template = asked.template();
    int context = contextOf(asked);
    model.require(template.selectors() > 0, "an answer is of the wrong kind");
    int slot =
        template.selectors() == 1
            ? 0
            : model.atMost(
                Field.SLOT, context, template.selectors() - 1, reading ? 0 : matches.slot(i));
    Selector selector = template.selector(slot);
    int node = asked.nodes().get(0);
    if (selector.byNode() && asked.nodes().size() > 1) {
      node = model.node(1, reading ? 0 : matches.node(i));
    }
    // A look-back's matches are near its own epoch, and the others' near the present.
    boolean fromAnchor = selector.last() <= 0 && asked.span() == 0;
    long reference = Math.min(fromAnchor ? asked.anchor() : now, asked.last(selector));
    long epoch =
        reference
            - model.signed(
                Field.MATCH_EPOCH,
                fromAnchor ? 1 + (selector.first() < 0 ? 1 : 0) : 0,
                reading ? 0 : reference - matches.epoch(i));
    model.require(epoch >= 0 && epoch < Epochs.FOREVER, "an epoch is out of range");
    Index index = selector.index();
    int amount = 1;
    if (index.ofState()) {
      amount = model.atMost(Field.AMOUNT, 1, Matches.DEFAULT, reading ? 0 : matches.amount(i));
    } else if (selector.fields() == 0) {
      amount +=
          model.atMost(Field.AMOUNT, 0, Integer.MAX_VALUE - 1, reading ? 0 : matches.amount(i) - 1);
    } else if (reading) {
      row = row.length < index.rowWidth() ? new long[index.rowWidth()] : row;
      values.codeRow(template.version(), index, selector.fields(), row, 0);
    } else {
      values.codeRow(
          template.version(), index, selector.fields(), matches.rows(), matches.rowAt(i));
    }
    if (reading) {
      matches.add(epoch, node, slot, amount, row, 0);
    }
  }

  private Status codeStatus(Obligation asked, boolean hasMatches, Status status) {
    Template template = asked.template();
    boolean mayFinish =
        template.selectors() == 1
            && asked.limit(template.selector(0)) == 1
            && !template.selector(0).wantsLatest();
    int context = asked.isFormula() ? 0 : !hasMatches ? 1 : mayFinish ? 2 : 3;
    return STATUSES[model.atMost(Field.STATUS, context, STATUSES.length - 1, status.ordinal())];
  }

  /** Obligations about the same type of event tend to be answered alike. */
  private static int contextOf(Obligation asked) {
    Template template = asked.template();
    return template.selectors() == 0
        ? 0
        : 1
            + (2 * template.selector(0).index().type().id() + template.selectors())
                % (MessageModel.CONTEXTS - 1);
  }
}
