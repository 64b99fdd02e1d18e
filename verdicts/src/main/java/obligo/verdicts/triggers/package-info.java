/**
 * What is worked out once from a version of the rules, above all which rules an event triggers: an
 * {@code PredicateClasses} cuts a field into cells, and a {@code ConditionTree} turns cells into
 * rules.
 */
package obligo.verdicts.triggers;
