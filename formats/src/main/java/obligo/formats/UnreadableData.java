package obligo.formats;

import obligo.model.BadInput;

/**
 * Data is intact, but this build cannot read it as its writer meant it. Unlike damage, nothing may
 * repair it, skip it or set it aside: a process that finds this in its own data stops.
 */
public final class UnreadableData extends BadInput {
  public UnreadableData(String message) {
    super(message);
  }

  /** Says which data it was, for a cause that says only what is wrong with it. */
  public UnreadableData(String what, BadInput cause) {
    super(what + " cannot be read: " + cause.getMessage(), cause);
  }
}
