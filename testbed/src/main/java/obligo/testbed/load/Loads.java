package obligo.testbed.load;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import obligo.cli.traffic.MeteredNetwork;
import obligo.model.Layout;

/** A table of what each kind of participant bears, taken while a run is still under load. */
final class Loads {
  private static final String ROW = "%-12s%19s%17s%17s%13s%13s%17s";

  /**
   * Weighing takes long, so only this many of a kind are weighed, from the idlest to the busiest.
   */
  private static final int WEIGHED = 9;

  private static final double MIB = 1 << 20;

  private final LoadRun run;
  private final Layout layout;
  private final double seconds;
  private final Scales scales;

  private Loads(LoadRun run, double seconds) {
    this.run = run;
    this.layout = run.layout();
    this.seconds = seconds;
    int[] idlest = byEvents(participant -> !layout.isHub(participant));
    scales =
        new Scales(
            run.monitor(idlest[0]), run.monitor(idlest.length > 1 ? idlest[1] : layout.hub(0)));
  }

  static List<String> table(LoadRun run, Load load, double seconds) {
    Loads loads = new Loads(run, seconds);
    IntPredicate isNode = participant -> !run.layout().isHub(participant);
    List<String> lines = new ArrayList<>();
    lines.add(
        ROW.formatted(
            "median / max",
            "own events/s",
            "messages/s",
            "kB/s",
            "connections",
            "CPU ms/s",
            "heap MiB"));
    lines.add(loads.row("all nodes", isNode));
    if (load.kinds().size() > 1) {
      load.kinds().forEach((name, nodes) -> lines.add(loads.row(name, nodes::contains)));
    }
    lines.add(loads.row("hubs", isNode.negate()));
    lines.add(loads.footer());
    return lines;
  }

  private String row(String name, IntPredicate kind) {
    int[] all = byEvents(kind);
    int[] some =
        IntStream.range(0, WEIGHED)
            .map(i -> all[Math.min(all.length - 1, i * all.length / (WEIGHED - 1))])
            .toArray();
    MeteredNetwork meter = run.meter();
    return ROW.formatted(
        name,
        spread(all, "%,.0f", each -> run.events(each) / seconds),
        spread(all, "%,.0f", each -> meter.portOf(each).traffic().messages() / seconds),
        spread(all, "%,.0f", each -> meter.portOf(each).traffic().bytes() / 1e3 / seconds),
        spread(all, "%,.0f", each -> meter.portOf(each).peers().cardinality()),
        spread(all, "%,.0f", each -> run.cpu().measuredNanos(each) / 1e6 / seconds),
        spread(some, "%,.1f", this::heapMib));
  }

  private String footer() {
    return String.format(
        Locale.ROOT,
        "Traffic is in and out. A hub's figures include its state machine, and its events are its nodes'.%n"
            + "Every process also holds %.1f MiB of compiled rules.",
        scales.sharedBytes() / MIB);
  }

  private double heapMib(int participant) {
    Object monitor = run.monitor(participant);
    return scales.bytesHeldBy(
            layout.isHub(participant) ? List.of(monitor, run.stateMachine(participant)) : monitor)
        / MIB;
  }

  private int[] byEvents(IntPredicate kind) {
    return IntStream.range(0, layout.participants())
        .filter(kind)
        .boxed()
        .sorted(comparingLong(run::events))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  private static String spread(int[] participants, String format, IntToDoubleFunction figure) {
    double[] sorted = Arrays.stream(participants).parallel().mapToDouble(figure).sorted().toArray();
    return String.format(
        Locale.ROOT, format + " / " + format, sorted[sorted.length / 2], sorted[sorted.length - 1]);
  }
}
