package obligo.node.host;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import obligo.node.link.Links;
import obligo.storage.ProcessHealth;

/** Tells a process's store how its JVM is doing, and what its copy port has heard. */
record HostHealth(Jvm jvm, Links copy) implements ProcessHealth {
  @Override
  public int slowdown() {
    return jvm.waits().worstSlowdown();
  }

  @Override
  public int steadySlowdown() {
    return jvm.waits().steadySlowdown();
  }

  @Override
  public boolean isWarm() {
    return jvm.isWarm().getAsBoolean();
  }

  @Override
  public CompletableFuture<Boolean> isAcknowledgedBy(String process, Duration within) {
    return copy.isAcknowledgedBy(process, within);
  }

  @Override
  public long nanosSinceBytesFrom(String process) {
    return copy.nanosSinceBytesFrom(process);
  }
}
