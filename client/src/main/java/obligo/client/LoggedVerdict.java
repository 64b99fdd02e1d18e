package obligo.client;

import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import obligo.formats.Cursor;
import obligo.model.Verdict;

/**
 * One instance's verdict, with names in place of numbers.
 *
 * @param version of the rules that the instance belongs to
 * @param node absent, like the index, for a rule of {@code on epoch} or {@code on start}
 * @param trigger the triggering event's type and fields; empty unless the verdict has evidence
 * @param cursor resuming from it gives all that follows this verdict
 * @param time when its epoch began, if the cluster's epochs are times of day
 */
public record LoggedVerdict(
    String rule,
    int version,
    Optional<String> node,
    long epoch,
    OptionalInt index,
    Verdict verdict,
    Map<String, Object> trigger,
    Optional<String> reason,
    Cursor cursor,
    Optional<Instant> time) {}
