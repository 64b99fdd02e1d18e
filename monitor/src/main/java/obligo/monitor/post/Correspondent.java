package obligo.monitor.post;

/** Writes and reads the letters exchanged with one peer. */
public interface Correspondent {
  boolean hasLetter();

  /** A letter is about to be written, so its work may begin: see {@link Post.Office#drafted}. */
  default void draft() {}

  /** Called as late as can be, so that one letter says all that has come up. */
  byte[] write();

  /**
   * Takes the next letter. If it returns false, the letter is not acknowledged, and is offered
   * again at the next {@link Post#redeliver}.
   */
  boolean read(byte[] letter);

  /** The peer has a new monitor, which knows nothing of what was said before. */
  void restart();
}
