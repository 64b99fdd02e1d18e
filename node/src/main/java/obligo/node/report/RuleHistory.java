package obligo.node.report;

import java.util.Base64;
import obligo.control.ControlState;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.storage.ControlImage;

/**
 * Every version of the rules with its epochs, for a restore to go by.
 *
 * @param history a {@link ControlImage} in base 64
 */
public record RuleHistory(int version, String history) {
  public static final String PATH = "/v1/rules/history";

  public static RuleHistory of(ControlState state) {
    return new RuleHistory(
        state.rulebook().version(), Base64.getEncoder().encodeToString(ControlImage.encode(state)));
  }

  /** Throws {@link BadInput} if it is damaged. */
  public ControlState state(Rulebook first) {
    try {
      return ControlImage.decode(Base64.getDecoder().decode(history), first).state();
    } catch (IllegalArgumentException e) {
      throw new BadInput("it is damaged", e);
    }
  }
}
