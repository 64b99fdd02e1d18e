package obligo.node.inquiry;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import obligo.engine.explain.JournalQuery;
import obligo.engine.explain.Lookup;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.SavedEpochs;
import obligo.model.VerdictSink;
import obligo.node.deployment.Cluster;
import obligo.sources.batches.LateEvent;

/**
 * Finds the late events of one node that an instance would have read, had they been in time.
 *
 * @param flags gives the late events of the seal that ended an epoch, with those of its neighbours
 */
public record LateSearch(
    Cluster cluster, SavedEpochs journal, LongFunction<List<LateEvent>> flags, JournalQuery query) {
  private static final int MOST_NOTES = 8;
  private static final String MAY_REPEAT =
      ". A journal that was lost may have had it too, so other nodes may have heard of it twice";

  /** Sentences for an {@link Explanation}. */
  public record Result(List<String> notes) {}

  public Result run(Inquiry.Late asked, BooleanSupplier mayGoOn) {
    long from = asked.index() == VerdictSink.NONE ? Epochs.FOREVER : asked.epoch();
    for (Lookup lookup : asked.lookups()) {
      from = Math.min(from, cluster.offset().external(lookup.from()));
    }
    List<String> notes = new ArrayList<>();
    long next = Math.max(from, journal.first());
    for (long end = journal.next(); next < end && notes.size() < MOST_NOTES; ) {
      if (!mayGoOn.getAsBoolean()) {
        notes.add(
            "%s was searched for late events only until %s."
                .formatted(asked.node(), cluster.times().start(next)));
        break;
      }
      Batch epoch = journal.read(next);
      for (LateEvent late : epoch.events().isEmpty() ? List.<LateEvent>of() : flags.apply(next)) {
        if (late.epoch() == next && notes.size() < MOST_NOTES) {
          noteOn(late, epoch, asked).ifPresent(notes::add);
        }
      }
      next = epoch.through() + 1;
    }
    return new Result(notes);
  }

  private Optional<String> noteOn(LateEvent late, Batch saved, Inquiry.Late asked) {
    Event event = saved.events().get(late.index());
    boolean mayRepeat =
        late.index() < saved.lateEvents() && saved.marks().delays().get(late.index()).mayRepeat();
    long ownEpoch = cluster.times().epochAt(late.timeMs());
    String story =
        "happened at %s, in epoch %d, but reached %s after that was sealed, and is saved in epoch %d%s"
            .formatted(
                Instant.ofEpochMilli(late.timeMs()),
                ownEpoch,
                asked.node(),
                late.epoch(),
                mayRepeat ? MAY_REPEAT : "");
    if (late.epoch() == asked.epoch() && late.index() == asked.index()) {
      return Optional.of("The trigger was late. It " + story + ".");
    }
    return query
        .quoteIfMatches(event, cluster.offset().internal(ownEpoch))
        .or(() -> query.quoteIfMatches(event, cluster.offset().internal(late.epoch())))
        .map(quote -> "A match was late: " + quote + " " + story + ".");
  }
}
