package obligo.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The {@link Odds} of each of some contexts. A thin session uses few, so each is made when needed.
 */
final class Contexts {
  private final @Nullable Odds[] odds;

  Contexts(int count) {
    odds = new Odds[count];
  }

  Odds get(int context) {
    Odds known = odds[context];
    if (known == null) {
      known = new Odds();
      odds[context] = known;
    }
    return known;
  }
}
