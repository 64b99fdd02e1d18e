package obligo.language;

/**
 * The pattern of a {@code like}: {@code *} is any run of code points, and {@code ?} any one.
 *
 * @param ignoringCase whether A to Z equal a to z
 */
public record TextPattern(String pattern, boolean ignoringCase) {
  /**
   * Only the last star is ever tried again, so no text takes longer than the two lengths' product.
   */
  public boolean fits(String text) {
    int at = 0;
    int next = 0;
    int afterStar = -1;
    int starEnd = 0;
    while (at < text.length()) {
      int wanted = next < pattern.length() ? pattern.codePointAt(next) : -1;
      int found = text.codePointAt(at);
      if (wanted == '*') {
        afterStar = ++next;
        starEnd = at;
      } else if (wanted == '?' || folded(wanted) == folded(found)) {
        next += Character.charCount(wanted);
        at += Character.charCount(found);
      } else if (afterStar >= 0) {
        starEnd = text.offsetByCodePoints(starEnd, 1);
        at = starEnd;
        next = afterStar;
      } else {
        return false;
      }
    }
    while (next < pattern.length() && pattern.charAt(next) == '*') {
      next++;
    }
    return next == pattern.length();
  }

  private int folded(int letter) {
    return ignoringCase && letter >= 'A' && letter <= 'Z' ? letter + ('a' - 'A') : letter;
  }
}
