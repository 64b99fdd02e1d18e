package obligo.protocol;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import obligo.model.Epochs;
import obligo.planner.Need;
import obligo.planner.Values;
import org.jspecify.annotations.Nullable;

/**
 * A batch of obligations, as rows of primitive arrays. Each row asks a question about a key, at a
 * place, in a window of epochs. In a <b>mixed</b> batch, which only a hub can be asked, each row
 * has a place of its own. Nobody changes a batch once it has been asked.
 */
public final class Obligations {
  private static final int WIDTH = 5;

  /** By row, and only in a mixed batch. */
  private final @Nullable List<int[]> places;

  private final List<Question> questions;
  private final Map<Question, Integer> questionNumbers;
  private final LongArrayList words;
  private final List<Values> arguments;
  private final BitSet dueAtEnd;
  private int @Nullable [] nodes;
  private boolean isPaced;

  /** A mixed batch. Each of its rows must be {@linkplain #setPlace given a place}. */
  public Obligations() {
    this(null, new ArrayList<>());
  }

  /** For the place that has these nodes, in ascending order. */
  public Obligations(int[] nodes) {
    this(nodes, null);
  }

  private Obligations(int @Nullable [] nodes, @Nullable List<int[]> places) {
    this.nodes = nodes;
    this.places = places;
    questions = new ArrayList<>();
    questionNumbers = new HashMap<>();
    words = new LongArrayList();
    arguments = new ArrayList<>();
    dueAtEnd = new BitSet();
  }

  /** The number of a question in this batch. It is added if it is new. */
  public int number(Question question) {
    return questionNumbers.computeIfAbsent(
        question,
        added -> {
          questions.add(added);
          return questions.size() - 1;
        });
  }

  /**
   * Adds a row and returns its number. The window has {@code 0 <= from <= to}, and {@code to} may
   * be {@link obligo.model.Epochs#FOREVER}.
   */
  public int add(int question, long keyHigh, long keyLow, Values values, long from, long to) {
    words.add(question);
    words.add(keyHigh);
    words.add(keyLow);
    words.add(from);
    words.add(to);
    arguments.add(values);
    return size() - 1;
  }

  /** Makes a row's window include another, so that one obligation serves a key that repeats. */
  public void widen(int row, long from, long to) {
    words.set(row * WIDTH + 3, Math.min(from(row), from));
    words.set(row * WIDTH + 4, Math.max(to(row), to));
  }

  public void setDueAtEnd(int row, boolean isDueAtEnd) {
    dueAtEnd.set(row, isDueAtEnd && need(row) != Need.ANY);
  }

  /** Whether the asker has no use for a row's silence until its whole window is over. */
  public boolean isDueAtEnd(int row) {
    return dueAtEnd.get(row) || need(row) == Need.ANY;
  }

  /**
   * Gives the newest row of a mixed batch its place: nodes in ascending order. Rows about one place
   * should share the array, which is then looked at once.
   */
  public void setPlace(int row, int[] place) {
    if (places == null || row != places.size()) {
      throw new IllegalStateException("Only the newest row of a mixed batch takes a place");
    }
    places.add(place);
    nodes = null;
  }

  /** Makes an answer due in each epoch from the batch's first to its last, whatever its rows. */
  public void setPaced() {
    isPaced = true;
  }

  public boolean isPaced() {
    return isPaced;
  }

  public boolean isMixed() {
    return places != null;
  }

  public int[] nodesOf(int row) {
    return places == null ? nodes() : places.get(row);
  }

  /** The nodes that any row asks about, in ascending order. */
  public int[] nodes() {
    if (nodes == null) {
      var all = new BitSet();
      for (int[] place : new HashSet<>(Objects.requireNonNull(places))) {
        for (int node : place) {
          all.set(node);
        }
      }
      nodes = all.stream().toArray();
    }
    return nodes;
  }

  public List<Question> questions() {
    return questions;
  }

  public int size() {
    return arguments.size();
  }

  /** The place of a row's question in {@link #questions}. */
  public int question(int row) {
    return (int) words.getLong(row * WIDTH);
  }

  public Need need(int row) {
    return questions.get(question(row)).need();
  }

  public long keyHigh(int row) {
    return words.getLong(row * WIDTH + 1);
  }

  public long keyLow(int row) {
    return words.getLong(row * WIDTH + 2);
  }

  public long from(int row) {
    return words.getLong(row * WIDTH + 3);
  }

  public long to(int row) {
    return words.getLong(row * WIDTH + 4);
  }

  public Values arguments(int row) {
    return arguments.get(row);
  }

  /** The first epoch that any row reads. */
  public long firstEpoch() {
    return IntStream.range(0, size()).mapToLong(this::from).min().orElse(Epochs.FOREVER);
  }

  /** The last epoch that any row reads. */
  public long lastEpoch() {
    return IntStream.range(0, size()).mapToLong(this::to).max().orElse(-1);
  }
}
