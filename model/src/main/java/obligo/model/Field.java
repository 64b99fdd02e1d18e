package obligo.model;

import java.math.BigDecimal;
import java.util.OptionalLong;

/**
 * A declared field.
 *
 * @param name with dots, if it lies inside objects
 * @param slot where an {@link Event} keeps the value: in its texts for a text, else in its words
 * @param absenceSlot for an optional field, the word that is 1 if it is absent; otherwise -1. The
 *     value of an absent field is zero or empty, so that equal events have equal arrays
 */
public record Field(String name, DeclaredType declared, int slot, int absenceSlot) {
  /** A required field that may hold any value of its type. */
  public Field(String name, FieldType type, int slot) {
    this(name, DeclaredType.of(type), slot, -1);
  }

  /** How an event keeps it. */
  public FieldType type() {
    return declared.stored();
  }

  public boolean isOptional() {
    return absenceSlot >= 0;
  }

  /** Also if the event is from before the field was added. */
  public boolean isAbsentIn(Event event) {
    return absenceSlot >= 0
        && (absenceSlot >= event.words().length || event.words()[absenceSlot] != 0);
  }

  /** Leaves this optional field out of an event that is being made. */
  public void leaveOutOf(Event blank) {
    blank.words()[absenceSlot] = 1;
    if (type() == FieldType.TEXT) {
      blank.texts()[slot] = "";
    }
  }

  /** The word that stands for a number in this int or decimal field, if one does exactly. */
  public OptionalLong word(BigDecimal number) {
    try {
      return OptionalLong.of(number.scaleByPowerOfTen(declared.scale()).longValueExact());
    } catch (ArithmeticException e) {
      // It has more digits than the field, on one side of the point or the other.
      return OptionalLong.empty();
    }
  }

  /** The number that a word of this int or decimal field stands for. */
  public BigDecimal number(long word) {
    return BigDecimal.valueOf(word, declared.scale());
  }
}
