package obligo.protocol;

import obligo.planner.Need;
import obligo.planner.QueryName;

/** What many obligations have in common: a query, and how much its answer must tell. */
public record Question(QueryName query, Need need) {}
