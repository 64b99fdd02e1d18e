package obligo.node.deployment;

import java.util.List;
import obligo.model.BadInput;

/**
 * Somewhere for processes to run. Processes on one machine fail together.
 *
 * @param host its address, as the other machines see it
 */
public record Machine(String name, String site, String host) {
  public static final Machine LOCAL = new Machine("local", "local", "127.0.0.1");

  /** From {@code NAME[,SITE[,HOST]]}. The site is main and the host is the name, unless given. */
  public static Machine parse(String text) {
    String[] parts = text.split(",", -1);
    if (parts.length > 3 || List.of(parts).contains("")) {
      throw new BadInput(text + " is not a machine: write NAME, NAME,SITE or NAME,SITE,HOST");
    }
    return new Machine(
        parts[0], parts.length > 1 ? parts[1] : "main", parts[parts.length > 2 ? 2 : 0]);
  }
}
