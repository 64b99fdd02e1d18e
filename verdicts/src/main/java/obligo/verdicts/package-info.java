/**
 * Which instances are open, and how their verdicts reach the log exactly once. No I/O, threads or
 * clocks.
 *
 * <pre>
 * Docket -> News -> RecordCodec -> Reporter ~~~> Registrar -> (the log) -> Register -> Account
 * the owner                                      its hub                   every replica
 * </pre>
 *
 * This package is the protocol: leases, records in sequence, and changes of rules. It stands on
 * {@code records}, {@code pending} and {@code triggers}, in that order.
 */
package obligo.verdicts;
