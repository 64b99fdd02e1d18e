package obligo.formats;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.model.Event;

/**
 * Cuts the long texts of an event that goes into the verdict log as evidence. The log stores the
 * event once for each verdict, so its size must not be the ledger's choice. The journal keeps the
 * whole text, and rules are judged by that.
 *
 * <pre>
 * The first characters... [1000000 characters, sha256 8d969eef6ecad3c2]
 * </pre>
 */
public final class EvidenceTexts {
  private static final int KEPT_CHARS_OF_A_TEXT = 200;
  private static final int KEPT_CHARS_OF_AN_EVENT = 1000;
  private static final int DIGEST_BYTES = 8;

  /** The most that the note after a cut takes. A text is cut only if that makes it shorter. */
  private static final int NOTE_CHARS = 50;

  private static final Pattern NOTE =
      Pattern.compile("\\.\\.\\. \\[[0-9]+ characters, sha256 [0-9a-f]+]$");

  private EvidenceTexts() {}

  /** The event with its long texts cut, or the event itself if it has none. */
  public static Event cut(Event event) {
    int most = maxChars(event);
    if (Arrays.stream(event.texts()).allMatch(text -> text.length() <= most)) {
      return event;
    }
    String[] texts =
        Arrays.stream(event.texts()).map(text -> cutTo(text, most)).toArray(String[]::new);
    return new Event(event.type(), event.words(), texts);
  }

  /**
   * What a text may have become in the evidence of this type, which may once have had fewer texts.
   */
  public static Set<String> cutsOf(String text, Event event) {
    return IntStream.rangeClosed(1, event.texts().length)
        .map(EvidenceTexts::maxChars)
        .distinct()
        .mapToObj(most -> cutTo(text, most))
        .collect(Collectors.toSet());
  }

  /** Whether an event from the log may differ from the one that was saved. */
  public static boolean wereCut(Event evidence) {
    return Arrays.stream(evidence.texts()).anyMatch(text -> NOTE.matcher(text).find());
  }

  /** No text of this event is longer than this in evidence. */
  public static int maxChars(Event event) {
    return maxChars(event.texts().length);
  }

  private static int maxChars(int texts) {
    int share = KEPT_CHARS_OF_AN_EVENT / Math.max(1, texts);
    return Math.min(share, KEPT_CHARS_OF_A_TEXT) + NOTE_CHARS;
  }

  private static String cutTo(String text, int most) {
    return text.length() <= most ? text : cut(text, most - NOTE_CHARS);
  }

  private static String cut(String text, int kept) {
    return Excerpts.startOf(text, kept)
        + "... ["
        + text.length()
        + " characters, sha256 "
        + HexFormat.of().formatHex(Sha256.of(text), 0, DIGEST_BYTES)
        + "]";
  }
}
