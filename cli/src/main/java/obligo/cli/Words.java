package obligo.cli;

import java.util.Locale;

/** Wording that the commands share. */
public final class Words {
  private Words() {}

  /** Such as "3.2 GB". */
  public static String size(double bytes) {
    int unit = Math.clamp((long) Math.log10(bytes) / 3, 1, 5);
    return String.format(
        Locale.ROOT, "%.1f %cB", bytes / Math.pow(1000, unit), "kMGTP".charAt(unit - 1));
  }

  /** Such as "1 rule" or "5,000 rules". */
  public static String counted(long count, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
  }
}
