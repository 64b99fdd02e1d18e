package obligo.monitor.plan;

import obligo.language.Formula;

/** An atom, compiled: the join that brings its events, and the tests that pick them out. */
public final class AtomQuery implements Query {
  /**
   * How the rules use an atom.
   *
   * @param first the first epoch that any of them reads, counted from the instance's own
   * @param mostNodes the highest number of nodes that one counts to, or 0 if they count events
   */
  public record Use(long first, long last, long mostNodes) {
    Use merge(Use other) {
      return new Use(
          Math.min(first, other.first),
          Math.max(last, other.last),
          Math.max(mostNodes, other.mostNodes));
    }
  }

  private final int id;
  private final Formula.Atom atom;
  private final Join join;
  private final Index index;
  private final long[] tests;
  private final long fields;

  // Its use, which as an object would be one more look at memory.
  private final long first;
  private final long last;
  private final long mostNodes;

  AtomQuery(int id, Formula.Atom atom, Join join, Index index, long[] tests, long fields, Use use) {
    this.id = id;
    this.atom = atom;
    this.join = join;
    this.index = index;
    this.tests = tests;
    this.fields = fields;
    this.first = use.first;
    this.last = use.last;
    this.mostNodes = use.mostNodes;
  }

  @Override
  public int id() {
    return id;
  }

  public Formula.Atom atom() {
    return atom;
  }

  /** The event's or the state's. */
  public String name() {
    return index.name();
  }

  @Override
  public Join join() {
    return join;
  }

  public Index index() {
    return index;
  }

  /** The {@linkplain Index#bit values} that its tests read. */
  public long fields() {
    return fields;
  }

  /** Whether the rules count the nodes at which it holds, and not its events. */
  public boolean countsNodes() {
    return mostNodes > 0;
  }

  public Use use() {
    return new Use(first, last, mostNodes);
  }

  public long first() {
    return first;
  }

  public long last() {
    return last;
  }

  public long mostNodes() {
    return mostNodes;
  }

  /** Reads what judging it will: see {@link obligo.model.Prefetch}. */
  public long prefetch() {
    return first + tests.length;
  }

  /** The places in the bindings of the words that its other tests read. */
  public int[] boundWords() {
    return RowTests.boundWords(tests);
  }

  /** Whether an event with the right key passes the other tests. Its row begins at {@code at}. */
  public boolean accepts(long[] rows, int at, long[] bindings) {
    return RowTests.pass(tests, rows, at, bindings);
  }
}
