package obligo.monitor.letters;

import java.util.function.LongConsumer;
import obligo.monitor.time.Pace;

/**
 * What either half of a conversation needs in order to have its next letter sent in time.
 *
 * @param rouse has the conversation reviewed in every epoch, until it is at rest again
 */
record Line(int peer, Pace pace, LongConsumer hurry, Runnable rouse) {
  void hurry(Pace.Leg leg, long newsEpoch) {
    hurry.accept(pace.deadlineMs(leg, newsEpoch));
  }
}
