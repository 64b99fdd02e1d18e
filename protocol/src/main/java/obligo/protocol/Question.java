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
}
