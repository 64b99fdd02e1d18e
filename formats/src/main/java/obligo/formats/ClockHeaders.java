package obligo.formats;

/** The headers by which a ledger's clock is held against its node's. */
public final class ClockHeaders {
  /** In an answer to a ledger: the nodes' time, in milliseconds since 1970. */
  public static final String TIME = "Obligo-Time";

  /** In a ledger's request: by how many milliseconds its clock is provably ahead, if too many. */
  public static final String LEAD = "Obligo-Clock-Lead";

  private ClockHeaders() {}
}
