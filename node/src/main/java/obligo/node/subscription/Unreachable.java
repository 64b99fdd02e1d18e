package obligo.node.subscription;

import java.io.IOException;

/** A process's HTTP port gave no answer, so it may still lead. */
public final class Unreachable extends IOException {
  public Unreachable(String process, IOException cause) {
    super(process + " does not answer", cause);
  }
}
