package obligo.model;

import java.util.regex.Pattern;

/** What nodes, groups, processes and labels may be called. */
public final class Names {
  /** As a regular expression, which errors quote. */
  public static final String FORM = "[A-Za-z_][A-Za-z0-9_-]*";

  private static final Pattern NAME = Pattern.compile(FORM);

  private Names() {}

  public static boolean isValid(String name) {
    return NAME.matcher(name).matches();
  }
}
