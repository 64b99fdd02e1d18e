package obligo.verdicts;

import obligo.model.BadInput;

/**
 * A partition has found that it has lost commands, and serves nothing unless an operator accepts
 * that.
 */
public final class PartitionHalted extends BadInput {
  private static final long serialVersionUID = 1;

  PartitionHalted(String reason) {
    super(reason);
  }
}
