package obligo.formats;

/** Shortens a text for somebody to read, without cutting a character such as an emoji in two. */
public final class Excerpts {
  private Excerpts() {}

  /** The text itself if it has no more chars than that, and else its start and three dots. */
  public static String of(String text, int mostChars) {
    return text.length() <= mostChars ? text : startOf(text, mostChars) + "...";
  }

  /** So many chars, or one less. */
  static String startOf(String text, int chars) {
    boolean splitsAPair = chars > 0 && Character.isHighSurrogate(text.charAt(chars - 1));
    return text.substring(0, splitsAPair ? chars - 1 : chars);
  }
}
