package obligo.protocol;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import obligo.model.Epochs;
import obligo.model.Prefetch;
import obligo.planner.Need;
import obligo.planner.Values;
import org.jspecify.annotations.Nullable;

/**
 * A batch of obligations, as rows of primitive arrays. Each row asks a question about a key, at a
 * place, in a window of epochs. In a <b>mixed</b> batch, which only a hub can be asked, each row
 * has a place of its own. Nobody changes a batch once it has been asked.
 *
 * <p>Neighbouring rows with one key and place are a <b>bundle</b>. An owner puts all that an event
 * asks about a key at a place into one, so that it is routed, sent and looked up once.
 *
 * <pre>
 * row | key, high 64 | unused 24, bits of a prefix 6, flags 2, key, low 32 | from 64 | to 64 |
 * </pre>
 */
public final class Obligations {
  private static final int WIDTH = 4;
  private static final long[] NO_WORDS = {};
  private static final long DUE_AT_END = 1L << 32;
  private static final long NEEDS_ANY = 1L << 33;
  private static final int PREFIX_SHIFT = 34;
  private static final long KEY_BITS = ~(DUE_AT_END | NEEDS_ANY);
  private static final Question[] NO_QUESTIONS = {};

  private final boolean isMixed;

  /** Null until somebody wants its questions numbered. */
  private @Nullable QuestionNumbers numbers;

  private Question[] questions = NO_QUESTIONS;
  private long[] words = NO_WORDS;
  private @Nullable Values @Nullable [] arguments;
  private int @Nullable [][] places;
  private int @Nullable [] nodes;
  private int size;
  private int placed;
  private long firstEpoch = Epochs.FOREVER;
  private long lastEpoch = -1;
  private int enoughBits;
  private boolean isPaced;
  private boolean isUrgent;
  private boolean isOverdue;
  private boolean isPatient;
  private boolean isSpare;
  private boolean isDeclinable;
  private boolean takesTotals;

  /** A mixed batch. Each of its rows must be {@linkplain #setPlace given a place}. */
  public Obligations() {
    isMixed = true;
  }

  /** For the place that has these nodes, in ascending order. */
  public Obligations(int[] nodes) {
    this.nodes = nodes;
    isMixed = false;
  }

  /** Some rows of a batch that is not mixed, as a batch with the same traits. */
  public Obligations only(int[] rows) {
    var some = new Obligations(nodes());
    some.isPaced = isPaced;
    some.isUrgent = isUrgent;
    some.isOverdue = isOverdue;
    some.isPatient = isPatient;
    some.isDeclinable = isDeclinable;
    some.takesTotals = takesTotals;
    some.reserve(rows.length);
    for (int row : rows) {
      int added =
          some.add(questions[row], keyHigh(row), keyLow(row), arguments(row), from(row), to(row));
      some.setDueAtEnd(added, isDueAtEnd(row));
      some.setPrefixBits(added, prefixBits(row));
    }
    return some;
  }

  /** A batch that is not mixed, in little heap. Of its rows, only the questions may be read. */
  public Obligations questionsAlone() {
    Obligations outline = only(new int[0]);
    outline.questions = questions;
    outline.size = size;
    return outline;
  }

  /** Makes room for so many rows in all. */
  public void reserve(int rows) {
    if (rows * WIDTH > words.length) {
      words = Arrays.copyOf(words, rows * WIDTH);
      questions = Arrays.copyOf(questions, rows);
    }
  }

  /** The number of a question in this batch. It is added if it is new. */
  public int number(Question question) {
    return numbers().numberOf(question);
  }

  private QuestionNumbers numbers() {
    if (numbers == null) {
      numbers = new QuestionNumbers();
    }
    numbers.follow(questions, size);
    return numbers;
  }

  /**
   * Whether {@link #questions} is more than the rows' questions in the order in which they come.
   */
  boolean listsQuestions() {
    return numbers != null && !numbers().areImplied();
  }

  /** Adds a row by its question's {@link #number}. */
  public int add(int question, long keyHigh, long keyLow, Values values, long from, long to) {
    return add(numbers().addRow(question), keyHigh, keyLow, values, from, to);
  }

  /**
   * Adds a row and returns its number. The window has {@code 0 <= from <= to}, and {@code to} may
   * be {@link obligo.model.Epochs#FOREVER}.
   */
  public int add(Question question, long keyHigh, long keyLow, Values values, long from, long to) {
    int at = size * WIDTH;
    if (at == words.length) {
      reserve(Math.max(4, 2 * size));
    }
    questions[size] = question;
    long needsAny = question.need() == Need.ANY ? NEEDS_ANY : 0;
    words[at] = keyHigh;
    words[at + 1] = needsAny | Integer.toUnsignedLong((int) keyLow);
    setWindow(size, from, to);
    if (!values.isEmpty()) {
      if (arguments == null || size >= arguments.length) {
        int rows = words.length / WIDTH;
        arguments = arguments == null ? new Values[rows] : Arrays.copyOf(arguments, rows);
      }
      arguments[size] = values;
    }
    return size++;
  }

  /** Makes a row's window include another, so that one obligation serves a key that repeats. */
  public void widen(int row, long from, long to) {
    setWindow(row, Math.min(from(row), from), Math.max(to(row), to));
  }

  private void setWindow(int row, long from, long to) {
    words[row * WIDTH + 2] = from;
    words[row * WIDTH + 3] = to;
    firstEpoch = Math.min(firstEpoch, from);
    lastEpoch = Math.max(lastEpoch, to);
  }

  public void setDueAtEnd(int row, boolean isDueAtEnd) {
    words[row * WIDTH + 1] = (words[row * WIDTH + 1] & ~DUE_AT_END) | (isDueAtEnd ? DUE_AT_END : 0);
  }

  /** Whether the asker has no use for a row's silence until its whole window is over. */
  public boolean isDueAtEnd(int row) {
    return (words[row * WIDTH + 1] & (DUE_AT_END | NEEDS_ANY)) != 0;
  }

  /** Notes that only so many first bits of a row's key have come, from 1 to 63. */
  public void setPrefixBits(int row, int bits) {
    words[row * WIDTH + 1] |= (long) bits << PREFIX_SHIFT;
  }

  /**
   * 0 if a row has its whole key, as all have but those that a settler has had from a peer.
   * Otherwise the key has only so many first bits, and each match needs a {@linkplain
   * Matches#witness witness}.
   */
  public int prefixBits(int row) {
    return (int) (words[row * WIDTH + 1] >>> PREFIX_SHIFT) & (Long.SIZE - 1);
  }

  /**
   * Gives the newest row of a mixed batch its place: nodes in ascending order. Rows about one place
   * should share the array, which is then looked at once.
   */
  public void setPlace(int row, int[] place) {
    if (!isMixed || row != placed) {
      throw new IllegalStateException("Only the newest row of a mixed batch takes a place");
    }
    if (places == null || row == places.length) {
      int rows = words.length / WIDTH;
      places = places == null ? new int[rows][] : Arrays.copyOf(places, rows);
    }
    places[placed++] = place;
    nodes = null;
  }

  /** Makes an answer due in each epoch from the batch's first to its last, whatever its rows. */
  public void setPaced() {
    isPaced = true;
  }

  /** Keeps the batch and its answers from waiting for company. */
  public void setUrgent() {
    isUrgent = true;
  }

  public boolean isUrgent() {
    return isUrgent;
  }

  /** Keeps the batch and its first answer from waiting, since its obligations have waited once. */
  public void setOverdue() {
    isOverdue = true;
  }

  public boolean isOverdue() {
    return isOverdue;
  }

  /** Whether some row asks about several nodes. */
  public boolean searchesAGroup() {
    for (int row = 0; row < size; row++) {
      if (nodesOf(row).length > 1) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a router must give it a first answer as soon as it has routed it, even with no news.
   * Its owner may ask nothing more until then, so that must wait for no member and no epoch.
   */
  public boolean wantsAReceipt() {
    return isOverdue && searchesAGroup();
  }

  public void setPatient() {
    isPatient = true;
  }

  /**
   * Whether it serves one costly rule. A settler answers it in its spare time and {@linkplain
   * Matches#DECLINED declines} nothing, and a hub keeps it apart from other rules' batches.
   */
  public boolean isPatient() {
    return isPatient;
  }

  public void setTakesTotals() {
    takesTotals = true;
  }

  /**
   * Whether only the count, sum or extreme of each row's whole window is read. After a row's first
   * few matches, one may then stand for those of many epochs, and has the last of them. Only a node
   * can be asked so, since a hub would widen the windows.
   */
  public boolean takesTotals() {
    return takesTotals;
  }

  public void setDeclinable() {
    isDeclinable = true;
  }

  /** Whether its asker can take a {@linkplain Matches#DECLINED declined} row. */
  public boolean isDeclinable() {
    return isDeclinable;
  }

  public boolean isPaced() {
    return isPaced;
  }

  /**
   * Notes that the asker knows all the node's keys that the rows could meet, and that so many first
   * bits tell the rows' own from the others. The session still verifies each match.
   */
  public void setEnoughBits(int bits) {
    enoughBits = bits;
  }

  /** 0 if that is not known. */
  int enoughBits() {
    return enoughBits;
  }

  /** Its answers matter only if another asker fails, so they may wait for several epochs. */
  public void setSpare() {
    isSpare = true;
  }

  public boolean isSpare() {
    return isSpare;
  }

  public boolean isMixed() {
    return isMixed;
  }

  public int[] nodesOf(int row) {
    return isMixed ? requireNonNull(places)[row] : nodes();
  }

  /** The nodes that any row asks about, in ascending order. */
  public int[] nodes() {
    if (nodes == null) {
      var all = new BitSet();
      // Groups are few and large, so each is walked once.
      List<int[]> groups = new ArrayList<>();
      for (int row = 0; row < placed; row++) {
        int[] place = nodesOf(row);
        if (place.length == 1 || (!groups.contains(place) && groups.add(place))) {
          for (int node : place) {
            all.set(node);
          }
        }
      }
      nodes = all.stream().toArray();
    }
    return nodes;
  }

  public List<Question> questions() {
    return numbers().all();
  }

  public int size() {
    return size;
  }

  /** The place of a row's question in {@link #questions}. */
  public int question(int row) {
    return numbers().ofRow(row);
  }

  public Question questionOf(int row) {
    return questions[row];
  }

  /** Whether a row has the key, or the prefix, and the place of the row before it. */
  public boolean continuesBundle(int row) {
    int at = row * WIDTH;
    return row > 0
        && words[at] == words[at - WIDTH]
        && ((words[at + 1] ^ words[at + 1 - WIDTH]) & KEY_BITS) == 0
        && (places == null || Arrays.equals(places[row], places[row - 1]));
  }

  /** The row after the last of this row's bundle. */
  public int bundleEnd(int row) {
    int end = row + 1;
    while (end < size && continuesBundle(end)) {
      end++;
    }
    return end;
  }

  public Need need(int row) {
    return needsAny(row) ? Need.ANY : questions[row].need();
  }

  /** Whether a row's need is {@link Need#ANY}, without a look at its question. */
  public boolean needsAny(int row) {
    return (words[row * WIDTH + 1] & NEEDS_ANY) != 0;
  }

  public long keyHigh(int row) {
    return words[row * WIDTH];
  }

  public long keyLow(int row) {
    return Integer.toUnsignedLong((int) words[row * WIDTH + 1]);
  }

  public long from(int row) {
    return words[row * WIDTH + 2];
  }

  public long to(int row) {
    return words[row * WIDTH + 3];
  }

  public Values arguments(int row) {
    Values values = arguments == null || row >= arguments.length ? null : arguments[row];
    return values == null ? Values.NONE : values;
  }

  /** See {@link Prefetch}. A batch may have waited for its turn, and is sent in another order. */
  long prefetch() {
    long sum = Prefetch.lines(words);
    for (int row = 0; arguments != null && row < size; row++) {
      Values values = arguments(row);
      sum += values.words().length + values.texts().length;
    }
    return sum;
  }

  long layoutOf(int row) {
    return ValuesCodec.layoutOf(arguments(row));
  }

  /** The first epoch that any row reads. */
  public long firstEpoch() {
    return firstEpoch;
  }

  /** The last epoch that any row reads. */
  public long lastEpoch() {
    return lastEpoch;
  }
}
