package obligo.formats;

import obligo.model.BadInput;

/** Input that could be right after all, if more events have been declared than its reader knows. */
public final class NotDeclared extends BadInput {
  NotDeclared(BadInput complaint) {
    this(String.valueOf(complaint.getMessage()));
  }

  public NotDeclared(String message) {
    super(message);
  }

  /** The same kind of complaint, which begins by saying where. */
  public static BadInput orBadInput(String where, BadInput flaw) {
    String message = where + flaw.getMessage();
    return flaw instanceof NotDeclared ? new NotDeclared(message) : new BadInput(message, flaw);
  }
}
