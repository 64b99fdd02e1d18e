/**
 * What is worked out once from a version of the rules, above all which rules an event triggers: an
 * {@code Axis} cuts a field into cells, and a {@code Sieve} turns cells into rules.
 */
package obligo.verdicts.triggers;
