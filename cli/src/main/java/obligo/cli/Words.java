package obligo.cli;

import java.util.Locale;

/** Wording that the commands share. */
public final class Words {
  private Words() {}

  /** Such as "1 rule" or "5,000 rules". */
  public static String counted(long count, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
  }
}
