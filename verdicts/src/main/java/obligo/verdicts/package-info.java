/**
 * Which instances are open, and how their verdicts reach the log exactly once. No I/O, threads or
 * clocks.
 *
 * <pre>
 * Docket -> News -> RecordCodec -> Reporter ~~~> Registrar -> (the log) -> Register -> Account
 * the owner                                      its hub                   every replica
 * </pre>
 *
 * Both ends keep a {@code Docket} of {@code Page}s, and find an event's rules through the same
 * {@code Triggers}: {@code Axis} cuts a field into cells, and {@code Sieve} turns cells into rules.
 */
package obligo.verdicts;
