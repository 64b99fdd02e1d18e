package obligo.monitor.logic;

/** What an instance has been told. */
public interface Knowledge {
  /** One node answer for each node of the query's place. */
  NodeAnswer[] nodeAnswers(int query);
}
