package obligo.language;

import obligo.model.Epochs;

/** Epochs relative to the one being judged, both ends included. */
public record Window(long from, long to) {
  /** The window of an operator that was written without one. */
  public static final Window UNBOUNDED = new Window(0, Epochs.FOREVER);
}
