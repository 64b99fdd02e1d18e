package obligo.protocol;

import it.unimi.dsi.fastutil.longs.LongList;

/** One item in a session between two monitors. The asker numbers its batches. */
public sealed interface Frame
    permits Frame.Ask,
        Frame.Cancel,
        Frame.HandBack,
        Frame.Answer,
        Frame.Silence,
        Frame.Echo,
        Frame.Follow,
        Frame.Watermark,
        Notice,
        Lasting {
  /** See {@link Answerer#accept}. */
  record Ask(long batch, long answeredThrough, Obligations obligations) implements Frame {}

  record Cancel(long batch) implements Frame {}

  /** A settler has forgotten this batch for want of room. See {@link Answerer.Reply#handBack}. */
  record HandBack(long batch) implements Frame {}

  record Answer(long batch, Answers answers) implements Frame {}

  /**
   * The next answers to so many batches, which are numbered on from that of the last {@link
   * Answer}. Each has that one's facts and coverage, for the rows of its own last matches.
   */
  record Echo(int batches) implements Frame {}

  /** A batch begins or ceases to be answered by each {@link Watermark}. */
  record Follow(long batch, boolean follows) implements Frame {}

  /** The next answer to every batch that follows. It has no match or gap. Only nodes send it. */
  record Watermark(long through) implements Frame {}

  /**
   * The next answer to each of some batches, which has no match or gap. Most answers are such, so
   * their coverage is stated once.
   *
   * @param batches in ascending order
   */
  record Silence(LongList batches, Coverage coverage) implements Frame {}
}
