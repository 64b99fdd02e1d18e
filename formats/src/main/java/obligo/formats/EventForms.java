package obligo.formats;

import java.util.Arrays;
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
    return wrapped(fitted, storedType, digests[form]);
  }

  static Event wrapped(Event event, int storedType, int digest) {
    long[] words = Arrays.copyOf(event.words(), event.words().length + 2);
    words[words.length - 2] = storedType;
    words[words.length - 1] = digest;
    return new Event(EXTENDED, words, event.texts());
  }

  /** A stored event of this type, in its newest form. */
  Event read(Event stored) {
    long[] words = stored.words();
    int form = stored.type() == EXTENDED ? newestWithin(stored) : 0;
    return type.fit(forms[form].fit(new Event(type.id(), words, stored.texts())));
  }

  /**
   * Fields are only ever added at the end, so a later form begins with the newest that is known
   * here. An event that is too short for that is of a form that a restore has undone.
   */
  private int newestWithin(Event extended) {
    int form = withDigest(extended.words()[extended.words().length - 1]);
    if (form >= 0) {
      return form;
    }
    Event event = unwrapped(extended);
    boolean isLater =
        event.words().length > type.wordCount()
            && event.texts().length >= type.textCount()
            && type.added().stream().allMatch(it -> isAFlag(event.words()[it.absenceSlot()]));
    return isLater ? forms.length - 1 : 0;
  }

  private static boolean isAFlag(long word) {
    return word == 0 || word == 1;
  }

  private Field lastFieldOf(int form) {
    return type.fields().get(type.firstFields() + form - 1);
  }
}
