package obligo.testbed.workload;

import java.util.List;
import obligo.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * An event, with where and when it happens.
 *
 * @param micros how far into the epoch
 * @param related every event of the workload that has this one's id, itself included
 * @param payload what no rule sees; only a payment's events have any
 */
record Entry(
    int node, long epoch, int micros, Event event, List<Entry> related, @Nullable Payload payload) {

  record Payload(long traceHigh, long traceLow, long reference) {}
}
