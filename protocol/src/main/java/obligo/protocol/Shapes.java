package obligo.protocol;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.planner.Need;
import obligo.planner.QueryName;
import org.jspecify.annotations.Nullable;

/**
 * The questions and <b>shapes</b> that one direction of a session has spelt out. A shape is all of
 * an obligation but its key, the values of its arguments, and when its window begins. Both ends
 * begin afresh between two batches, once there are too many.
 *
 * <pre>
 * shape    = 1 + its number | 0, how it is spelt, [a vocabulary], its entry there or a question,
 *            [length of the window, is due at its end, layout]
 * question = its number | the next number, name (16 bytes), need, is feed
 * </pre>
 */
final class Shapes {
  private static final int MOST_SHAPES = 1 << 13;

  /** A shape that lies further down its question's chain is spelt again. */
  private static final int MOST_CHAINED = 256;

  // How a new shape is spelt.
  private static final int LISTED = 1;
  private static final int AS_LISTED = 1 << 1;
  private static final int SWITCHES = 1 << 2;
  private static final int NEXT_ENTRY = 1 << 3;

  private static final Need[] NEEDS = Need.values();

  /** A question as the session knows it. */
  static final class Asked {
    final Question question;

    /** Its number in a batch, and that batch's own in the session. Only the reader keeps them. */
    int numberInBatch;

    long batch = -1;
    private int number = -1;

    /** Its shapes are chained, the commonest first. Only the writer keeps the chain. */
    private @Nullable Shape firstShape;

    private Asked(Question question) {
      this.question = question;
    }
  }

  static final class Shape {
    final Asked asked;

    /** 0 stands for a window with no end. */
    final long epochs;

    final boolean isDueAtEnd;
    final long layout;

    /** -1 until it has been spelt. */
    int number = -1;

    /** Its last window's first epoch, less the anchor of that batch. */
    long offset;

    long uses;

    /** -1 until a row has had it. */
    int lastMarks = -1;

    int keyForm = KeyCodec.SPELT;

    /** What has followed it, once it is common. */
    @Nullable Odds successors;

    /** The rare shape that last followed it with the same key. */
    @Nullable Shape follower;

    /** Whether a vocabulary has it, so that its offset is known and need not be learnt. */
    boolean isAsListed;

    private @Nullable Shape next;
    private int entry = Vocabulary.ABSENT;

    private Shape(Asked asked, long epochs, boolean isDueAtEnd, long layout) {
      this.asked = asked;
      this.epochs = epochs;
      this.isDueAtEnd = isDueAtEnd;
      this.layout = layout;
    }

    private boolean isLike(Vocabulary.Entry listed) {
      return epochs == listed.epochs()
          && isDueAtEnd == listed.isDueAtEnd()
          && layout == listed.layout();
    }
  }

  private final Map<Question, Asked> byQuestion = new HashMap<>();
  private final List<Asked> questions = new ArrayList<>();
  private final List<Shape> shapes = new ArrayList<>();
  private final Odds numbers = new Odds();
  private final Odds spellings = new Odds();
  private final Vocabularies vocabularies;
  private Vocabulary vocabulary = Vocabulary.EMPTY;
  private long toldId = Vocabulary.EMPTY.id();

  Shapes(Vocabularies vocabularies) {
    this.vocabularies = vocabularies;
  }

  /** Has the writer use this vocabulary, which the reader has, if it has it too. */
  void offer(long id) {
    vocabulary = vocabularies.get(id);
  }

  /** Returns whether it did forget all. */
  boolean forgetIfFull() {
    boolean isFull = shapes.size() + questions.size() > MOST_SHAPES;
    if (isFull) {
      byQuestion.clear();
      questions.clear();
      shapes.clear();
    }
    return isFull;
  }

  Asked of(Question question) {
    Asked known = byQuestion.get(question);
    if (known == null) {
      known = new Asked(question);
      byQuestion.put(question, known);
    }
    return known;
  }

  /** The shape of a row, whose question this is. It may have yet to be spelt. */
  Shape of(Asked asked, Obligations batch, int row) {
    long epochs = batch.to(row) == FOREVER ? 0 : batch.to(row) - batch.from(row) + 1;
    boolean isDueAtEnd = batch.isDueAtEnd(row);
    long layout = ValuesCodec.layoutOf(batch.arguments(row));
    Shape before = null;
    Shape shape = asked.firstShape;
    for (int left = MOST_CHAINED; shape != null && left > 0; left--) {
      if (shape.epochs == epochs && shape.isDueAtEnd == isDueAtEnd && shape.layout == layout) {
        if (before != null && shape.uses > before.uses) {
          before.next = shape.next;
          shape.next = asked.firstShape;
          asked.firstShape = shape;
        }
        return shape;
      }
      before = shape;
      shape = shape.next;
    }
    var added = new Shape(asked, epochs, isDueAtEnd, layout);
    added.entry = vocabulary.find(asked.question, epochs, isDueAtEnd);
    added.offset = added.entry == Vocabulary.ABSENT ? 0 : vocabulary.get(added.entry).offset();
    added.isAsListed =
        added.entry != Vocabulary.ABSENT && added.isLike(vocabulary.get(added.entry));
    added.next = asked.firstShape;
    asked.firstShape = added;
    return added;
  }

  Shape get(int number) {
    return shapes.get(number);
  }

  /** A rule's lookups are listed together, so the shape of the row before hints at the entry. */
  void write(MessageWriter out, Shape shape, @Nullable Shape previous) {
    out.number(numbers, shape.number + 1L);
    if (shape.number >= 0) {
      return;
    }
    boolean isListed = shape.entry != Vocabulary.ABSENT;
    boolean isNext = isListed && shape.entry == entryAfter(previous);
    boolean switches = isListed && vocabulary.id() != toldId;
    out.symbol(
        spellings,
        (isListed ? LISTED : 0)
            | (shape.isAsListed ? AS_LISTED : 0)
            | (isNext ? NEXT_ENTRY : 0)
            | (switches ? SWITCHES : 0));
    if (switches) {
      toldId = vocabulary.id();
      out.bits(toldId, Long.SIZE);
    }
    if (!isListed) {
      write(out, shape.asked);
    } else if (!isNext) {
      out.choice(shape.entry, vocabulary.size());
    }
    if (!shape.isAsListed) {
      out.number(shape.epochs);
      var _ = out.flag(shape.isDueAtEnd);
      ValuesCodec.writeLayout(out, shape.layout);
    }
    add(shape);
  }

  Shape read(MessageReader in, @Nullable Shape previous) {
    int number = (int) in.within(in.number(numbers), 0, shapes.size()) - 1;
    if (number >= 0) {
      return shapes.get(number);
    }
    int spelling = in.symbol(spellings);
    if ((spelling & SWITCHES) != 0) {
      vocabulary = vocabularies.get(in.bits(Long.SIZE));
    }
    if ((spelling & LISTED) == 0) {
      add(readRest(in, readQuestion(in)));
      return shapes.getLast();
    }
    int choices = (int) in.within(vocabulary.size(), 1, Integer.MAX_VALUE);
    int listed = (spelling & NEXT_ENTRY) != 0 ? entryAfter(previous) : in.choice(choices);
    Vocabulary.Entry entry = vocabulary.get((int) in.within(listed, 0, choices - 1L));
    Asked asked = of(entry.question());
    boolean isAsListed = (spelling & AS_LISTED) != 0;
    Shape shape =
        isAsListed
            ? new Shape(asked, entry.epochs(), entry.isDueAtEnd(), entry.layout())
            : readRest(in, asked);
    shape.isAsListed = isAsListed;
    shape.entry = listed;
    shape.offset = entry.offset();
    add(shape);
    return shape;
  }

  private static Shape readRest(MessageReader in, Asked asked) {
    return new Shape(asked, in.number(), in.flag(), ValuesCodec.readLayout(in));
  }

  private static int entryAfter(@Nullable Shape shape) {
    return shape == null ? 0 : shape.entry + 1;
  }

  void write(MessageWriter out, Asked asked) {
    if (out.flag(asked.number >= 0)) {
      out.choice(asked.number, questions.size());
      return;
    }
    asked.question.query().write(out.bytes);
    out.choice(asked.question.need().ordinal(), NEEDS.length);
    var _ = out.flag(asked.question.isFeed());
    asked.number = questions.size();
    questions.add(asked);
  }

  Asked readQuestion(MessageReader in) {
    if (in.flag()) {
      return questions.get(in.choice((int) in.within(questions.size(), 1, Integer.MAX_VALUE)));
    }
    QueryName name = QueryName.read(in.bytes);
    questions.add(of(new Question(name, NEEDS[in.choice(NEEDS.length)], in.flag())));
    return questions.getLast();
  }

  private void add(Shape shape) {
    shape.number = shapes.size();
    shapes.add(shape);
  }
}
