package obligo.verdicts;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import obligo.language.Rulebook;
import obligo.model.Layout;
import obligo.model.VerdictSink;

/**
 * The replicated state of one partition: each owner's lease and docket. It is deterministic, and
 * lets each instance's verdict through once.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Register {
  private final Rulebook rulebook;

  public Register(Layout layout, int partition, Rulebook first) {
    this.rulebook = first;
  }

  /**
   * Applies a committed command, gives its verdicts to the sink, and returns the reply. Never
   * throws.
   */
  public byte[] apply(byte[] command, VerdictSink sink) {
    throw new UnsupportedOperationException();
  }

  /** The editions that this partition knows. */
  public Rulebook rulebook() {
    return rulebook;
  }

  public void save(OutputStream snapshot) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Replaces this register's state. */
  public void load(InputStream snapshot) throws IOException {
    throw new UnsupportedOperationException();
  }
}
