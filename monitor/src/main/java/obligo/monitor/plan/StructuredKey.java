package obligo.monitor.plan;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import obligo.language.Literal;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;
import org.jspecify.annotations.Nullable;

/**
 * A key as a shape and some numbers. "PA0199-015593393" has the shape "PA", four digits, "-", nine
 * digits. Keys that a system numbers or names have few shapes, and numbers near those of other
 * keys, so they can be sent in far fewer bytes than their digests.
 *
 * @param shape a character for each number, and the other characters of texts as they are
 */
public record StructuredKey(String shape, long[] numbers) {
  public static final int LONGEST_SHAPE = 64;

  /** In a shape, the characters from 1 to this stand for so many digits. */
  private static final int MOST_DIGITS = 18;

  private static final char WORD = 30;
  private static final char END_OF_TEXT = 31;
  private static final char FIRST_PRINTABLE = ' ';
  private static final char LAST_PRINTABLE = '~';

  /** That of these fields of an event, or null if they hold a uuid or a long or unusual text. */
  public static @Nullable StructuredKey of(Event event, List<Field> fields) {
    var shape = new StringBuilder();
    var numbers = new LongArrayList(4);
    for (Field field : fields) {
      if (field.type() == FieldType.UUID) {
        return null;
      } else if (field.type() != FieldType.TEXT) {
        shape.append(WORD);
        numbers.add(event.words()[field.slot()]);
      } else if (!split(event.texts()[field.slot()], shape, numbers)) {
        return null;
      }
    }
    return shape.length() > LONGEST_SHAPE
        ? null
        : new StructuredKey(shape.toString(), numbers.toLongArray());
  }

  /** How many numbers a key of this shape has. */
  public static int numbersIn(String shape) {
    return (int) shape.chars().filter(each -> each <= MOST_DIGITS || each == WORD).count();
  }

  /** The key's words, from which its digest is made. */
  public long[] words(Digests digests) {
    var words = new LongArrayList(4);
    var text = new StringBuilder();
    int next = 0;
    for (int i = 0; i < shape.length(); i++) {
      char each = shape.charAt(i);
      if (each == WORD) {
        words.add(numbers[next++]);
      } else if (each == END_OF_TEXT) {
        words.addElements(words.size(), digests.wordsOf(new Literal.Text(text.toString())));
        text.setLength(0);
      } else if (each <= MOST_DIGITS) {
        String digits = Long.toString(numbers[next++]);
        text.repeat('0', Math.max(0, each - digits.length())).append(digits);
      } else {
        text.append(each);
      }
    }
    return words.toLongArray();
  }

  private static boolean split(String text, StringBuilder shape, LongArrayList numbers) {
    if (text.length() > LONGEST_SHAPE) {
      return false;
    }
    for (int i = 0; i < text.length(); ) {
      int start = i;
      long number = 0;
      for (; i < text.length() && i - start < MOST_DIGITS && isDigit(text.charAt(i)); i++) {
        number = 10 * number + text.charAt(i) - '0';
      }
      if (i > start) {
        shape.append((char) (i - start));
        numbers.add(number);
      } else if (text.charAt(i) < FIRST_PRINTABLE || text.charAt(i) > LAST_PRINTABLE) {
        return false;
      } else {
        shape.append(text.charAt(i++));
      }
    }
    shape.append(END_OF_TEXT);
    return true;
  }

  private static boolean isDigit(char each) {
    return each >= '0' && each <= '9';
  }
}
