package obligo.protocol;

import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.QueryName;
import org.jspecify.annotations.Nullable;

/**
 * What many obligations have in common: a query, and how much its answer must tell.
 *
 * @param isFeed whether it asks for a {@link Feed}, and not about one key
 * @param planned the query that has this name, or null if only the name has come. Questions are
 *     equal with or without it
 */
public record Question(QueryName query, Need need, boolean isFeed, @Nullable Query planned) {

  public Question(QueryName query, Need need, boolean isFeed) {
    this(query, need, isFeed, null);
  }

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
