package obligo.protocol;

import java.util.List;

/**
 * What two nodes say about <b>lasting obligations</b>, which both keep in their state stores. They
 * are asked once, in the order of their instances, and outlive the session. So a new session costs
 * one {@link Cursor}, however many are open.
 */
public sealed interface Lasting extends Frame {
  /**
   * How far one node has answered: for every instance before {@code end}, the owner has each match
   * that it needs and each gap, through an epoch.
   *
   * @param mark the settler's number for the last batch that this includes, or {@link #NO_MARK}. A
   *     store that is lost or old does not know it
   */
  record Cursor(long mark, InstanceId end, long through) {
    public static final long NO_MARK = 0;
  }

  /** Says whose an obligation is. The slot is the owner's stored number for its name. */
  record Tag(InstanceId instance, int slot) {}

  /** From an owner, and only after {@link Resumed} unless it is {@link Resume}. */
  sealed interface ToSettler extends Lasting {}

  sealed interface ToOwner extends Lasting {}

  /** Asks for answers to go on from the owner's cursor. */
  record Resume(Cursor cursor) implements ToSettler {}

  /** If the settler has not {@code kept} what the cursor rests on, all must be asked again. */
  record Resumed(boolean kept, long mark) implements ToOwner {}

  /** The obligations of the next instances, with a tag for each row. */
  record Keep(Obligations obligations, List<Tag> tags) implements ToSettler {}

  /** Ends obligations that have no last epoch, since the log has their instances' verdicts. */
  record Release(Obligations obligations, List<Tag> tags) implements ToSettler {}

  /** The settler has saved the oldest {@link Release} that it has not answered. */
  record Released() implements ToOwner {}

  /** The owner's store has all answers through this epoch, so no successor will need them. */
  record Saved(long through) implements ToSettler {}

  /**
   * Moves the cursor to the answers' coverage. Their matches name places in {@code tags}.
   *
   * @param mark unless it is {@link Cursor#NO_MARK}, the cursor now includes the next {@link Keep},
   *     whose past these answers hold
   */
  record News(long mark, Answers answers, List<Tag> tags) implements ToOwner {}
}
