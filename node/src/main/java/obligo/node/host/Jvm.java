package obligo.node.host;

import java.util.function.BooleanSupplier;
import obligo.node.report.CoreWaits;

/**
 * What is known of the JVM that a {@link Host} runs in.
 *
 * @param isWarm see {@link obligo.storage.ProcessHealth#isWarm}
 */
public record Jvm(CoreWaits waits, BooleanSupplier isWarm) {
  /** For one that several hosts share, so that its figures say nothing of any of them. */
  public static Jvm unmeasured() {
    return new Jvm(new CoreWaits(), () -> true);
  }
}
