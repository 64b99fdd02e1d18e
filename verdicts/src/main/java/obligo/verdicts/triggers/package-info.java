/**
 * Finds the rules that an event triggers. {@code PredicateClasses} maps the value of each tested
 * field to a class, and a {@code ConditionTree} maps the classes to rules.
 */
package obligo.verdicts.triggers;
