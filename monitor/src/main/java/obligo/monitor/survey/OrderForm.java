package obligo.monitor.survey;

/**
 * Asks for diaries, and for all that is added to them.
 *
 * @param version of the rules
 * @param from for each node that the peer speaks for, the first epoch that is wanted
 * @param probes those that an owner's rules read. A node tells its hub of all, and ignores this
 */
public record OrderForm(int version, long[] from, int[] probes) {}
