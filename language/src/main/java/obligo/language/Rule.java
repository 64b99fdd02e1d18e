package obligo.language;

import java.util.Map;

/**
 * A checked rule.
 *
 * @param description empty if it has none
 */
public record Rule(
    String name, String description, Map<String, String> labels, Trigger trigger, Formula formula) {

  /** Whether the other rule has this name and asks the same of the same nodes. */
  public boolean meansTheSameAs(Rule other) {
    return name.equals(other.name)
        && trigger.equals(other.trigger)
        && formula.equals(other.formula);
  }

  /** Whether one of its places can be this node. In doubt, it can. */
  public boolean mayMean(Place place, int node) {
    return switch (place) {
      case Place.Named named -> named.members().contains(node);
      case Place.Here _ when trigger instanceof Trigger.OnEvent on ->
          on.place().members().contains(node);
      default -> true;
    };
  }
}
