package obligo.formats;

import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Epochs;

/** What every batch must satisfy, whichever form it came in. */
public final class BatchLimits {
  /** How many empty epochs one batch's {@code through} may add. */
  public static final long MAX_THROUGH_EPOCHS = 100_000;

  /** The length of the longest declared text. Payload is bounded only by the request's size. */
  public static final int MAX_TEXT_CHARS = 1 << 20;

  private BatchLimits() {}

  /** Returns the batch if its epochs and indexes are possible. */
  public static Batch check(Batch batch) {
    return check(batch, MAX_THROUGH_EPOCHS);
  }

  static Batch check(Batch batch, long mostThroughEpochs) {
    if (batch.epoch() < 0 || batch.epoch() > Epochs.MAX) {
      throw new BadInput("\"epoch\" must be from 0 to " + Epochs.MAX);
    }
    if (batch.offset() < 0 || batch.offset() > Integer.MAX_VALUE - batch.events().size()) {
      throw new BadInput("\"offset\" must put every index between 0 and " + Integer.MAX_VALUE);
    }
    long last = Math.min(batch.epoch() + mostThroughEpochs, Epochs.MAX);
    if (batch.through() < batch.epoch() || batch.through() > last) {
      throw new BadInput("\"through\" must be from " + batch.epoch() + " to " + last);
    }
    if (batch.end() == Batch.End.MORE && batch.through() != batch.epoch()) {
      throw new BadInput("\"through\" needs an \"end\" of \"seal\" or \"gap\"");
    }
    if (!batch.restate() && batch.marks().knownTypes() != Batch.Marks.UNSAID) {
      throw new BadInput("\"knows\" needs \"restate\"");
    }
    return batch;
  }

  /** Returns the text if it is short enough for a declared field. */
  public static String checkText(String text) {
    if (text.length() > MAX_TEXT_CHARS) {
      throw new BadInput("a text may have at most " + MAX_TEXT_CHARS + " characters");
    }
    return text;
  }
}
