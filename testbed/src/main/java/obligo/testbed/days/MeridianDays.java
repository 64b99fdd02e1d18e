package obligo.testbed.days;

import static com.dynatrace.hash4j.hashing.Hashing.komihash5_0;
import static obligo.testbed.days.DaysRule.EPOCHS_A_DAY;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.model.Event;
import obligo.model.Topology;

/**
 * The events of {@code meridian-days} and their right verdicts, both as functions of a hold's
 * place. So a hundred million holds can be checked in a bit each.
 *
 * <p>Events come in <b>steps</b>. Those of the history are spread over days, and have only the
 * holds that stay open. The live steps that follow are one epoch each. Nine in ten of their holds
 * are captured at once, and for each of the others a random old one is. The first region and the
 * first settlement node have most of it all.
 */
final class MeridianDays {
  private static final int MOST_PROMPT_STEPS = 8;
  private static final int HOT_ACCOUNTS = 20;
  private static final int LEAST_HOLDS = 3;
  private static final long NEVER = Long.MAX_VALUE;

  /** The holds are those of the first region in one step. */
  record Size(
      int nodes,
      long oldEpochs,
      int oldSteps,
      int oldHolds,
      int liveSteps,
      int liveHolds,
      long seed) {}

  /** An instance's verdict, and the epoch whose end proves it. */
  record Outcome(boolean isMet, long decidable) {}

  private enum Draw {
    ID_HIGH,
    ID_LOW,
    AMOUNT,
    DAYS,
    SETTLER,
    DELAY,
    FAULT,
    REFERENCE
  }

  private final Size size;
  private final List<DaysRule> rules;
  private final int regions;
  private final long stride;
  private final long old;
  private final long shuffle;
  private final long unshuffle;

  MeridianDays(Size size, List<DaysRule> rules) {
    this.size = size;
    this.rules = rules;
    regions = size.nodes() - Math.max(2, size.nodes() / 3);
    stride = Math.max(1, size.oldEpochs() / Math.max(1, size.oldSteps()));
    old = (long) size.oldSteps() * size.oldHolds();
    // A prime above any count of holds, so multiplying by it permutes them.
    var prime = BigInteger.valueOf(Integer.MAX_VALUE);
    shuffle = prime.longValue();
    unshuffle = old == 0 ? 0 : prime.modInverse(BigInteger.valueOf(old)).longValue();
  }

  Size size() {
    return size;
  }

  List<DaysRule> rules() {
    return rules;
  }

  int regions() {
    return regions;
  }

  Topology topology() {
    List<String> nodes =
        IntStream.range(0, size.nodes())
            .mapToObj(node -> node < regions ? "region-" + node : "settle-" + (node - regions))
            .toList();
    return new Topology(nodes, Map.of("regions", nodes.subList(0, regions)));
  }

  String rulesText() {
    return """
    event hold(id: uuid, amount: int, account: int, reference: int, days: int, settle: node)
    event capture(id: uuid, amount: int)
    """
        + rules.stream().map(DaysRule::text).collect(Collectors.joining());
  }

  int steps() {
    return size.oldSteps() + size.liveSteps();
  }

  long epochOf(int step) {
    return Math.min(step, size.oldSteps()) * stride + Math.max(0, step - size.oldSteps());
  }

  /** The first step that is not before an epoch. */
  int stepFrom(long epoch) {
    long live = epoch - epochOf(size.oldSteps());
    return Math.toIntExact(
        live >= 0 ? size.oldSteps() + live : Math.ceilDiv(Math.max(0, epoch), stride));
  }

  /** By then every instance has its verdict. */
  long lastEpoch() {
    return epochOf(steps()) + 30 * EPOCHS_A_DAY;
  }

  int holdsAt(int region, int step) {
    int ofTheFirst = step < size.oldSteps() ? size.oldHolds() : size.liveHolds();
    return Math.max(LEAST_HOLDS, region == 0 ? ofTheFirst : ofTheFirst / (10 * region));
  }

  /** Numbers a region's holds from 0. */
  long ordinal(int region, int step, int index) {
    return (long) Math.min(step, size.oldSteps()) * holdsAt(region, -1)
        + (long) Math.max(0, step - size.oldSteps()) * holdsAt(region, steps())
        + index;
  }

  /** Each node's events. */
  List<List<Event>> eventsOf(int step) {
    List<List<Event>> events = new ArrayList<>();
    IntStream.range(0, size.nodes()).forEach(_ -> events.add(new ArrayList<>()));
    for (int region = 0; region < regions; region++) {
      for (int index = 0; index < holdsAt(region, step); index++) {
        events.get(region).add(new Hold(region, step, index).event());
      }
      for (int from = Math.max(size.oldSteps(), step - MOST_PROMPT_STEPS); from < step; from++) {
        for (int index = 0; index < holdsAt(region, from); index++) {
          new Hold(region, from, index).addCaptureIn(step, events);
        }
      }
    }
    long first = (long) (step - size.oldSteps()) * oldCapturesAStep();
    for (long n = first; n >= 0 && n < Math.min(old, first + oldCapturesAStep()); n++) {
      long ordinal = n * shuffle % old;
      new Hold(0, (int) (ordinal / size.oldHolds()), (int) (ordinal % size.oldHolds()))
          .addCaptureIn(step, events);
    }
    return events;
  }

  Hold hold(int region, int step, int index) {
    return new Hold(region, step, index);
  }

  private int oldCapturesAStep() {
    return Math.max(1, size.liveHolds() / 10);
  }

  /** One hold, whether or not it has been sent. */
  final class Hold {
    private final int region;
    private final int step;
    private final int index;

    private Hold(int region, int step, int index) {
      this.region = region;
      this.step = step;
      this.index = index;
    }

    boolean triggers(DaysRule rule) {
      return rule.isTriggeredBy(days(), amount());
    }

    Outcome outcome(DaysRule rule) {
      long now = epochOf(step);
      long deadline = now + rule.epochs();
      long captured = captureStep() < steps() ? epochOf((int) captureStep()) : NEVER;
      return switch (rule.family()) {
        case PROMPT, RESPONSE -> new Outcome(captured <= deadline, Math.min(captured, deadline));
        case ABSENCE ->
            captured <= deadline && excess() > 0
                ? new Outcome(false, captured)
                : new Outcome(true, deadline);
        case VELOCITY -> {
          int earlier = index > 0 ? 0 : (step - stepFrom(now - rule.epochs())) / HOT_ACCOUNTS;
          yield new Outcome(earlier < rule.limit(), now);
        }
        case DUPLICATE -> new Outcome(!isDuplicate(), now);
      };
    }

    private Event event() {
      long account = index == 0 ? step % HOT_ACCOUNTS : HOT_ACCOUNTS + ordinal(region, step, index);
      Hold original = isDuplicate() ? new Hold(region, step / 2, 2) : this;
      long[] words = {
        draw(Draw.ID_HIGH),
        draw(Draw.ID_LOW),
        amount(),
        account,
        original.draw(Draw.REFERENCE),
        days(),
        settler()
      };
      return new Event(0, words, Event.NO_TEXTS);
    }

    private void addCaptureIn(int now, List<List<Event>> events) {
      if (captureStep() == now) {
        long[] words = {draw(Draw.ID_HIGH), draw(Draw.ID_LOW), amount() + excess()};
        events.get(settler()).add(new Event(1, words, Event.NO_TEXTS));
      }
    }

    private long captureStep() {
      if (step < size.oldSteps()) {
        long turn = ordinal(region, step, index) * unshuffle % old;
        return region == 0 ? size.oldSteps() + turn / oldCapturesAStep() : NEVER;
      }
      return days() > 0 || below(Draw.FAULT, 1000) == 0
          ? NEVER
          : step + 1L + below(Draw.DELAY, MOST_PROMPT_STEPS);
    }

    private int days() {
      int lot = below(Draw.DAYS, step < size.oldSteps() ? 100 : 1000);
      return lot < 2 ? 1 : lot < 5 ? 7 : lot < 100 ? 30 : 0;
    }

    private long amount() {
      return 1L + below(Draw.AMOUNT, 10_000);
    }

    private int excess() {
      return below(Draw.FAULT, 1000) % 20 == 1 ? 1 : 0;
    }

    private int settler() {
      int others = size.nodes() - regions - 1;
      int lot = below(Draw.SETTLER, 20 * others);
      return regions + (lot < others ? 1 + lot : 0);
    }

    private boolean isDuplicate() {
      return index == 1 && step % 2 == 1;
    }

    private int below(Draw what, int bound) {
      return Math.floorMod(draw(what), bound);
    }

    private long draw(Draw what) {
      return komihash5_0()
          .hashLongLongLongToLong(
              size.seed(), (long) region << 32 | what.ordinal(), (long) step << 32 | index);
    }
  }
}
