package obligo.node.subscription;

import java.io.IOException;

/** A replica's process does not know the subscriber's token. It may yet be given the new file. */
public final class UnknownToken extends IOException {
  public UnknownToken(String process) {
    super(process + " does not know this token; copy secrets/tokens to every machine");
  }
}
