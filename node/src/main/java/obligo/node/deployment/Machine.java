package obligo.node.deployment;

/**
 * Somewhere for processes to run. Processes on one machine fail together.
 *
 * @param host its address, as the other machines see it
 */
public record Machine(String name, String site, String host) {
  public static final Machine LOCAL = new Machine("local", "local", "127.0.0.1");
}
