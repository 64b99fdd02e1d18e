package obligo.model;

/** Something that a user gave us is wrong. The message is fit to show, and says how to mend it. */
public class BadInput extends RuntimeException {
  public BadInput(String message) {
    super(message);
  }

  public BadInput(String message, Throwable cause) {
    super(message, cause);
  }
}
