package obligo.engine.explain;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an owner remembers of the form in which one instance's obligations travelled.
 *
 * @param known false if the owner has restarted since, has forgotten, or has not come so far
 * @param subformulas the parts that travelled whole. All else was asked for as atoms
 */
public record Travel(boolean known, List<Part> subformulas) {
  public static final Travel UNKNOWN = new Travel(false, List.of());
  public static final Travel AS_ATOMS = new Travel(true, List.of());

  /**
   * A subformula that travelled.
   *
   * @param fields the fields of the triggering event that went with it
   * @param to the node or partition that was to progress it
   * @param through the partition whose hub passed it on, or null if it went straight there
   */
  public record Part(String formula, List<String> fields, String to, @Nullable String through) {}
}
