package obligo.formats;

import obligo.model.BadInput;

/**
 * Reading on from a cursor could miss verdicts, so the log refuses it. Trying again cannot help.
 * Over HTTP this is status 410.
 */
public final class CursorRefused extends BadInput {
  public static final int STATUS = 410;

  public CursorRefused(String message) {
    super(message);
  }

  public static CursorRefused ofAnotherHistory(int partition) {
    return new CursorRefused(
        ("the cursor is not from this log's history (partition %d). It is from another cluster, or"
                + " the log was restored from a copy that is older than the cursor. Resume from a"
                + " cursor that is older than the copy, or read with no cursor, and skip the"
                + " instances that you already have")
            .formatted(partition));
  }

  public static CursorRefused olderThan(long oldestKept) {
    return new CursorRefused(
        ("the cursor is older than the verdicts that the log still keeps, which begin at number %d"
                + " of their partition. Those in between are lost to this reader. Read with no"
                + " cursor to begin at the oldest")
            .formatted(oldestKept));
  }
}
