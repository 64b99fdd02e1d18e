package obligo.node.report;

import obligo.control.ControlState;
import obligo.model.BadInput;
import obligo.model.Layout;

/**
 * How many routers search groups.
 *
 * @param lanes of each hub, or {@link #AUTO}
 */
public record RouterSetting(int hubs, String lanes) {
  public static final String PATH = "/v1/routers";

  /** The lanes follow the load. */
  public static final String AUTO = "auto";

  /** From {@link ControlState#lanes}. */
  public static RouterSetting of(int hubs, int lanes) {
    return new RouterSetting(
        hubs, lanes == ControlState.LANES_AS_NEEDED ? AUTO : String.valueOf(lanes));
  }

  /** The inverse of {@link #of}. Throws {@link BadInput} if a hub cannot have such lanes. */
  public static int parseLanes(String text) {
    if (text.equals(AUTO)) {
      return ControlState.LANES_AS_NEEDED;
    } else if (!text.matches("[0-9]") || !Layout.isLaneCount(Integer.parseInt(text))) {
      throw new BadInput("the lanes of each hub must be 0, 1, 2, 4, 8 or auto");
    }
    return Integer.parseInt(text);
  }
}
