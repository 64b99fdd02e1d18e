package obligo.node.subscription;

import java.io.IOException;

/** A partition refuses every reader until an operator acts, so the reader is told why. */
public final class Halted extends IOException {
  public Halted(String reason) {
    super(reason);
  }
}
