package obligo.control;

import java.util.function.Consumer;

/** How a hub reaches the leader of the control log, wherever that is. */
@FunctionalInterface
public interface ControlLink {
  /**
   * Sends a report, and never blocks. {@code onAnswer} runs on the hub's thread, or never if either
   * message is lost.
   */
  void call(PartitionReport report, Consumer<ControlAnswer> onAnswer);
}
