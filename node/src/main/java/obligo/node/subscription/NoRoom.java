package obligo.node.subscription;

import java.io.IOException;

/** A partition's leader has no memory for another subscriber, so its other replicas cannot help. */
public final class NoRoom extends IOException {
  public NoRoom(String message) {
    super(message);
  }
}
