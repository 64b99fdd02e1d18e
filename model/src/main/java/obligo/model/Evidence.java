package obligo.model;

import org.jspecify.annotations.Nullable;

/**
 * Why an instance is broken or undecided.
 *
 * @param trigger the triggering event, if the rule has one and it is still saved
 * @param reason one short line for an operator
 */
public record Evidence(@Nullable Event trigger, String reason) {}
