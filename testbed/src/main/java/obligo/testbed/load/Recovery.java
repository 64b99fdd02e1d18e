package obligo.testbed.load;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import obligo.testbed.bench.check.Late;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.load.LoadRun.Second;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster came through a {@link Disturbance}.
 *
 * @param onTimeAfterS from the disturbance's end until the late verdicts had come, and all later
 *     ones were on time, to within a second. Null if the run ends with late ones
 * @param usualBytesAnEvent between the warm-up and the disturbance. After a slow start, in the last
 *     second
 * @param worstBytesAnEvent in any one second from the disturbance on, and after the warm-up
 */
public record Recovery(
    Disturbance disturbance,
    @Nullable Double onTimeAfterS,
    double usualBytesAnEvent,
    double worstBytesAnEvent,
    int worstSecond) {

  static Recovery of(Disturbance disturbance, Phases phases, List<Second> course, List<Late> late) {
    List<Second> before =
        disturbance.second() > phases.warmupSeconds()
            ? course.subList(phases.warmupSeconds(), disturbance.second())
            : List.of(course.getLast());
    Second worst =
        course.stream()
            .skip(Math.max(disturbance.second(), phases.warmupSeconds()))
            .max(Comparator.comparingDouble(Second::bytesAnEvent))
            .orElseThrow();
    boolean endsLate =
        late.stream().anyMatch(it -> phases.stepOf(it.decidable()) == phases.steps() - 1);
    long lastLateMs =
        late.stream()
            .mapToLong(it -> (it.decidable() + 1) * LoadRun.EPOCH_MS + it.delayMs())
            .max()
            .orElse(0);
    return new Recovery(
        disturbance,
        endsLate ? null : Math.max(0, lastLateMs - disturbance.endSecond() * 1000L) / 1000.0,
        (double) before.stream().mapToLong(Second::monitoringBytes).sum()
            / Math.max(1, before.stream().mapToLong(Second::events).sum()),
        worst.bytesAnEvent(),
        worst.number());
  }

  String describe() {
    return String.format(
        Locale.ROOT,
        "%s of %d s at second %d %s: %s; at worst %.2f bytes an event (second %d), %.2f times the usual %.2f",
        disturbance.kind().name().toLowerCase(Locale.ROOT),
        disturbance.seconds(),
        disturbance.second(),
        disturbance.targets(),
        onTimeAfterS == null
            ? "still late when the trace ends"
            : String.format(Locale.ROOT, "on time again %.1f s after its end", onTimeAfterS),
        worstBytesAnEvent,
        worstSecond,
        worstBytesAnEvent / usualBytesAnEvent,
        usualBytesAnEvent);
  }
}
