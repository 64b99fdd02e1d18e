package obligo.protocol;

/** One item in a session between two monitors. The asker numbers its batches. */
public sealed interface Frame permits Frame.Ask, Frame.Cancel, Frame.Answer, Notice, Lasting {
  /** See {@link Answerer#accept}. */
  record Ask(long batch, long answeredThrough, Obligations obligations) implements Frame {}

  record Cancel(long batch) implements Frame {}

  /** The answers to one {@link Ask} are numbered from 0. */
  record Answer(long batch, long number, Answers answers) implements Frame {}
}
