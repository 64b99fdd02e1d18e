package obligo.monitor.obligation;

import static obligo.model.Epochs.plus;

import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Template;

/**
 * A question for some nodes: which of their events match a key in a window of epochs, or whether a
 * subformula holds.
 */
public abstract sealed class Obligation permits OutgoingObligation, IncomingObligation {
  @SuppressWarnings("MutablePublicArray") // Empty, so there is nothing to change.
  public static final long[] NO_BINDINGS = {};

  private final Template template;
  private final long anchor;
  private final int span;
  private final long last;
  private final long due;
  private final NodeSet nodes;
  long from;
  long keyHigh;
  int keyLow;
  long[] bindings = NO_BINDINGS;

  /**
   * Makes one with no key yet.
   *
   * @param anchor the epoch that the template's windows count from
   * @param span how many later anchors it serves too, for a key that is asked about again and again
   * @param from no epoch before this one is wanted, whatever the template says
   */
  Obligation(Template template, long anchor, int span, long from, NodeSet nodes) {
    this.template = template;
    this.anchor = anchor;
    this.span = span;
    this.last = plus(anchor + span, template.last());
    this.due = Math.min(anchor + template.due(), last);
    this.from = Math.max(from, usualFrom(template, anchor));
    this.nodes = nodes;
  }

  public static long usualFrom(Template template, long anchor) {
    return Math.max(0, anchor + template.first());
  }

  public final Template template() {
    return template;
  }

  public final long anchor() {
    return anchor;
  }

  public final int span() {
    return span;
  }

  public final NodeSet nodes() {
    return nodes;
  }

  /** The first epoch that it asks about. */
  public final long from() {
    return from;
  }

  public final long last() {
    return last;
  }

  public final long first(Selector selector) {
    return Math.max(from, anchor + selector.first());
  }

  public final long last(Selector selector) {
    return plus(anchor + span, selector.last());
  }

  /** How many matches are enough, or 0. One that serves several anchors wants them all. */
  public final int limit(Selector selector) {
    return span == 0 ? selector.limit() : 0;
  }

  /** A watermark before this epoch says nothing about this obligation. */
  public final long due() {
    return due;
  }

  public final long keyHigh() {
    return keyHigh;
  }

  public final int keyLow() {
    return keyLow;
  }

  public final void setKey(long high, int low) {
    keyHigh = high;
    keyLow = low;
  }

  /** For a subformula, or an atom that its settler tests, the trigger's values. */
  public final long[] bindings() {
    return bindings;
  }

  public final void setBindings(long[] values) {
    bindings = values;
  }

  public final boolean isFormula() {
    return template.formula() != null;
  }

  /** Whether nothing more will be said about it, so that it can be forgotten. */
  public abstract boolean isOver();
}
