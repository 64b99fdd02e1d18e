package obligo.testbed.bench.results;

import static java.util.Comparator.comparingLong;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.testbed.bench.check.Late;
import obligo.testbed.bench.drive.Outage;
import obligo.testbed.bench.drive.Sounder;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.workload.Sizing;

/**
 * What the sounders say of a run's machines. It stands beside the delays, and takes nothing out of
 * them.
 *
 * @param clocksMeasured the machines whose clocks were corrected to the first machine's
 * @param outages silences of 100 ms or more between neighbours, and TCP timeouts, in the steady
 *     part
 * @param lateInOutages steady late verdicts, of an owner and step whose slowest was under way
 *     during an outage anywhere
 * @param epochsInOutages the share of steady epochs with an outage in the time that their verdicts
 *     have, and so about the share of late verdicts that would meet one by chance
 * @param longest the longest outages of the steady part
 */
public record Weather(
    int clocksMeasured,
    double largestClockOffsetMs,
    int outages,
    long lateInOutages,
    double epochsInOutages,
    List<Outage> longest) {
  private static final long EPOCH_MS = Sizing.EPOCH_MICROS / 1000;
  private static final int MOST_LISTED = 200;

  public static Weather of(Phases phases, List<Sounder.Reading> readings, List<Late> late) {
    List<Double> offsets =
        readings.stream().map(Sounder.Reading::clockOffsetMs).filter(Objects::nonNull).toList();
    List<Outage> outages =
        readings.stream()
            .flatMap(Weather::ofNetwork)
            .filter(it -> it.overlaps(phases.warmupEpochs() * EPOCH_MS, Long.MAX_VALUE))
            .sorted(comparingLong(Outage::lengthMs).reversed())
            .toList();
    return new Weather(
        offsets.size(),
        offsets.stream().mapToDouble(Math::abs).max().orElse(0),
        outages.size(),
        late.stream()
            .filter(it -> meets(outages, it.decidable(), it.delayMs()))
            .mapToLong(Late::count)
            .sum(),
        LongStream.range(phases.warmupEpochs(), phases.epochs())
            .mapToInt(epoch -> meets(outages, epoch, Late.PROMISED_MS) ? 1 : 0)
            .average()
            .orElse(0),
        outages.stream().limit(MOST_LISTED).toList());
  }

  String describe() {
    if (clocksMeasured == 0) {
      return "not sounded";
    }
    return String.format(
        Locale.ROOT,
        "%d clocks corrected, by up to %.1f ms; %d outages, of up to %d ms,"
            + " touch %.1f%% of epochs and %,d late verdicts",
        clocksMeasured,
        largestClockOffsetMs,
        outages,
        longest.isEmpty() ? 0 : longest.getFirst().lengthMs(),
        100 * epochsInOutages,
        lateInOutages);
  }

  /** A driver that did not run heard nothing either, which says nothing of the network. */
  private static Stream<Outage> ofNetwork(Sounder.Reading reading) {
    List<Outage> stalls = reading.outages().stream().filter(Outage::isStall).toList();
    return reading.outages().stream()
        .filter(
            it ->
                stalls.stream()
                    .noneMatch(stall -> stall.overlaps(it.atMs(), it.atMs() + it.lengthMs())));
  }

  private static boolean meets(List<Outage> outages, long decidable, long delayMs) {
    long endMs = (decidable + 1) * EPOCH_MS;
    return outages.stream().anyMatch(it -> it.overlaps(endMs, endMs + delayMs));
  }
}
