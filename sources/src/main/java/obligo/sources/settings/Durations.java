package obligo.sources.settings;

import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lengths of time as the rules write them, such as {@code 500ms} or {@code 2m}. */
public final class Durations {
  private static final Pattern FORM = Pattern.compile("([0-9]{1,9})(ms|s|m|h|d)");
  private static final List<String> UNITS = List.of("d", "h", "m", "s", "ms");
  private static final long[] UNIT_MS = {86_400_000, 3_600_000, 60_000, 1000, 1};

  private Durations() {}

  public static OptionalLong parseMs(String text) {
    Matcher parts = FORM.matcher(text);
    return parts.matches()
        ? OptionalLong.of(Long.parseLong(parts.group(1)) * UNIT_MS[UNITS.indexOf(parts.group(2))])
        : OptionalLong.empty();
  }

  /** In the largest unit that makes it whole. */
  public static String text(long ms) {
    int unit = 0;
    while (ms % UNIT_MS[unit] != 0) {
      unit++;
    }
    return ms == 0 ? "0s" : ms / UNIT_MS[unit] + UNITS.get(unit);
  }
}
