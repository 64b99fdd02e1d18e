package obligo.protocol;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What turns obligations into answers: a node's settler, or a hub's router. */
public interface Answerer {
  /** One answer to all the batches of one asker that {@linkplain Reply#follow follow} it. */
  interface Watermark {
    /**
     * Says that they have been sent all that they need through an epoch. False if there are none.
     */
    boolean raise(long through);
  }

  /** The way back to whoever asked one batch. */
  interface Reply {
    void send(Answers answers);

    /**
     * Has the batch's silence told by its asker's watermark from now on. Null if it cannot be. It
     * is an error if the batch has an unsent match, or lacks an epoch that the watermark has
     * passed.
     *
     * @param isWorthOne false if it should follow only a watermark that other batches follow
     */
    default @Nullable Watermark follow(boolean isWorthOne) {
      return null;
    }

    /** It may then have missed the last watermark. A last answer or a cancellation implies this. */
    default void stopFollowing() {}

    /** Sends an answer with no match and no gap, as most are. */
    default void sendSilence(Coverage coverage) {
      send(Answers.silence(coverage));
    }

    /**
     * Sends one more answer and gives the batch up, for want of room. The asker soon asks for the
     * rest, or a router for all of it. False if this asker cannot, in which case nothing is sent.
     */
    default boolean handBack(Supplier<Answers> answers) {
      return false;
    }

    /** Notes that the answerer no longer holds the batch, whose heap should be freed. */
    default void forgetRows() {}

    /** False while too many bytes wait to leave for the asker. Put off what can wait. */
    boolean hasCredit();

    /** Once true, the asker has cancelled the batch or is lost, and what is sent is dropped. */
    boolean isCancelled();

    /** Sets the one action that runs when the batch is cancelled. */
    void onCancel(Runnable action);
  }

  /**
   * Takes a batch, and answers it until its {@linkplain Answers#isLast last answer}. A batch with a
   * query that no known version of the rules has waits for that version.
   *
   * <p>An answer is due when there is a new match or gap, and when silence may decide something:
   * coverage has reached the end of a window that {@linkplain Obligations#isDueAtEnd is due only
   * then}, or has moved within any other.
   *
   * @param answeredThrough -1, or the epoch through which a node has answered this batch in an
   *     earlier session. Only later epochs are answered, and each state's value is told anew in the
   *     first of them that its window has, even if it is off
   */
  void accept(Obligations batch, long answeredThrough, Reply reply);
}
