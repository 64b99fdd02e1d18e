package obligo.formats;

import java.util.Arrays;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;

/**
 * The forms that one type has had: the first, and one more for each field that was added. An event
 * is encoded in the earliest that holds all its values, so its bytes do not depend on what its
 * writer has heard of.
 *
 * <p>A journal holds one of a later form under the type {@link #EXTENDED}. Two more words give its
 * own type and the digest of the form, so a reader that lacks the form still has the earlier ones.
 * The upper half of the last word is a Bloom filter of the earlier forms that add a field.
 */
public final class EventForms {
  /** Above the number of any type, and below the codes of {@link AddedTypes}. */
  static final int EXTENDED = (1 << 24) - 1;

  private final EventType type;
  private final EventType[] forms;
  private final int[] digests;

  EventForms(EventType type) {
    this.type = type;
    forms =
        IntStream.rangeClosed(0, type.added().size())
            .mapToObj(type::form)
            .toArray(EventType[]::new);
    digests = Arrays.stream(forms).mapToInt(AddedTypes::codeOf).toArray();
  }

  /**
   * Whether two stored events can be the same one. A member is payload until its field is declared,
   * so an event that is sent again may have gained fields, or lost them.
   */
  public static boolean agree(Event one, Event other) {
    if (one.type() != EXTENDED && other.type() != EXTENDED) {
      return one.equals(other);
    }
    Event left = unwrapped(one);
    Event right = unwrapped(other);
    int words = Math.min(left.words().length, right.words().length);
    int texts = Math.min(left.texts().length, right.texts().length);
    return left.type() == right.type()
        && Arrays.equals(left.words(), 0, words, right.words(), 0, words)
        && Arrays.equals(left.texts(), 0, texts, right.texts(), 0, texts);
  }

  static int storedTypeOf(Event stored) {
    return stored.type() == EXTENDED
        ? (int) stored.words()[stored.words().length - 2]
        : stored.type();
  }

  static Event unwrapped(Event stored) {
    long[] words = stored.words();
    return stored.type() == EXTENDED
        ? new Event(storedTypeOf(stored), Arrays.copyOf(words, words.length - 2), stored.texts())
        : stored;
  }

  EventType form(int number) {
    return forms[number];
  }

  int digest(int form) {
    return digests[form];
  }

  /** The number of the form with that digest, or -1. */
  int withDigest(long digest) {
    int form = digests.length - 1;
    while (form >= 0 && digests[form] != digest) {
      form--;
    }
    return form;
  }

  int earliestFor(Event event) {
    int form = forms.length - 1;
    while (form > 0 && lastFieldOf(form).isAbsentIn(event)) {
      form--;
    }
    return form;
  }

  /** The event as a journal holds it, where its first form is known by that number. */
  Event stored(Event event, int storedType) {
    int form = earliestFor(event);
    Event fitted = forms[form].fit(event);
    if (form == 0) {
      return storedType == fitted.type()
          ? fitted
          : new Event(storedType, fitted.words(), fitted.texts());
    }
    long lineage = digests[form];
    for (int earlier = 1; earlier < form; earlier++) {
      lineage |= markOf(earlier);
    }
    return wrapped(fitted, storedType, lineage);
  }

  /** Up to five bits in the upper half of a word. */
  private long markOf(int form) {
    long mark = 0;
    for (int shift = 0; shift < 25; shift += 5) {
      mark |= 1L << (Integer.SIZE + ((digests[form] >>> shift) & 31));
    }
    return mark;
  }

  static Event wrapped(Event event, int storedType, long digest) {
    long[] words = Arrays.copyOf(event.words(), event.words().length + 2);
    words[words.length - 2] = storedType;
    words[words.length - 1] = digest;
    return new Event(EXTENDED, words, event.texts());
  }

  /**
   * A stored event of this type, in its newest form.
   *
   * @param mostIfUnknown how many of the added fields a form that is not known here can share
   */
  Event read(Event stored, IntSupplier mostIfUnknown) {
    long[] words = stored.words();
    int form = stored.type() == EXTENDED ? newestWithin(stored, mostIfUnknown) : 0;
    return type.fit(forms[form].fit(new Event(type.id(), words, stored.texts())));
  }

  /**
   * A form that is not known here is a later one, or one that a loss of the control log has undone.
   * Fields are only ever added at the end, so either begins with a form that is known.
   */
  private int newestWithin(Event extended, IntSupplier mostIfUnknown) {
    long lineage = extended.words()[extended.words().length - 1];
    int form = withDigest(lineage & Integer.MAX_VALUE);
    if (form >= 0) {
      return form;
    }
    Event event = unwrapped(extended);
    form = Math.min(forms.length - 1, mostIfUnknown.getAsInt());
    while (form > 0 && !beginsWith(form, event, lineage)) {
      form--;
    }
    return form;
  }

  /** Before format level 6 no filter was stored, and only the event's shape tells. */
  private boolean beginsWith(int form, Event event, long lineage) {
    EventType shorter = forms[form];
    return (lineage >>> Integer.SIZE == 0 || (lineage & markOf(form)) == markOf(form))
        && event.words().length > shorter.wordCount()
        && event.texts().length >= shorter.textCount()
        && shorter.added().stream().allMatch(it -> isAFlag(event.words()[it.absenceSlot()]));
  }

  private static boolean isAFlag(long word) {
    return word == 0 || word == 1;
  }

  private Field lastFieldOf(int form) {
    return type.fields().get(type.firstFields() + form - 1);
  }
}
