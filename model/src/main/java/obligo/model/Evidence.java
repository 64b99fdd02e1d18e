package obligo.model;

import org.jspecify.annotations.Nullable;

/**
 * Why an instance is broken or undecided. A met one has at most its trigger, and an empty reason.
 *
 * @param trigger the triggering event, if the rule has one and it is still saved
 * @param reason one short line for an operator
 * @param delay by how many epochs the trigger came late, or 0 if that is not known
 */
public record Evidence(@Nullable Event trigger, String reason, int delay) {
  public Evidence(@Nullable Event trigger, String reason) {
    this(trigger, reason, 0);
  }

  public Evidence withReason(String other) {
    return new Evidence(trigger, other, delay);
  }
}
