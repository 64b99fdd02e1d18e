package obligo.protocol;

import obligo.planner.Need;
import obligo.planner.QueryName;

/**
 * What many obligations have in common: a query, and how much its answer must tell.
 *
 * @param isFeed whether it asks for a {@link Feed}, and not about one key
 */
public record Question(QueryName query, Need need, boolean isFeed) {
  public Question(QueryName query, Need need) {
    this(query, need, false);
  }

  // These two are on the path of every obligation, where a record's own are several times slower.
  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof Question that
            && query.low() == that.query.low()
            && query.high() == that.query.high()
            && need == that.need
            && isFeed == that.isFeed);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(query.low()) + 31 * need.ordinal();
  }
}
