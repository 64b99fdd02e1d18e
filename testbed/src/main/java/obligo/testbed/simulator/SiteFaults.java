package obligo.testbed.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.model.Layout;
import obligo.testbed.oracle.Dice;

/**
 * Draws faults that strike all of a site at once. Its hubs fail over, since their partitions span
 * sites. It has its own dice, so the other faults of a seed stay as they are.
 */
final class SiteFaults {
  private final Dice dice;
  private final Trouble.Setup setup;
  private final Layout layout;
  private final List<Fault> faults;

  private SiteFaults(Trouble trouble) {
    dice = new Dice(trouble.seed() + 7);
    setup = trouble.setup();
    layout = setup.layout();
    faults = new ArrayList<>(trouble.faults());
  }

  /** With {@code losesForGood}, the site's journals are lost, and their epochs end as a gap. */
  static Trouble addTo(Trouble trouble, int epochs, boolean losesForGood) {
    var drawn = new SiteFaults(trouble);
    for (int left = losesForGood ? 1 : drawn.dice.oneOf(1, 2, 4); left > 0; left--) {
      drawn.strike(drawn.dice.below((int) Ledger.endMs(epochs)), losesForGood);
    }
    return trouble.with(drawn.faults);
  }

  /** A site is cut off with its hubs, whose leads may move meanwhile, and come back later. */
  static Trouble addAbsencesTo(Trouble trouble, int epochs) {
    var drawn = new SiteFaults(trouble);
    for (int left = drawn.dice.oneOf(1, 1, 3); left > 0; left--) {
      drawn.cutOff(drawn.dice.below((int) Ledger.endMs(epochs)));
    }
    return trouble.with(drawn.faults);
  }

  private void cutOff(long atMs) {
    List<Integer> inside = someSite();
    int awayMs = dice.between(1_000, dice.oneOf(3_000, 15_000));
    faults.add(new Fault(atMs, awayMs, new Fault.Partition(inside, dice.chance(0.2))));
    for (int each : inside) {
      if ((layout.isHub(each) || setup.replicated()) && dice.chance(0.6)) {
        faults.add(new Fault(atMs + dice.below(awayMs), 1, new Fault.Failover(each)));
        faults.add(new Fault(atMs + awayMs + dice.below(5_000), 1, new Fault.Failover(each)));
      }
    }
  }

  /** The nodes and hubs of a site that has a node. */
  private List<Integer> someSite() {
    List<Integer> sites = setup.sites().ofParticipant();
    int site = sites.get(dice.below(layout.nodes()));
    return IntStream.range(0, sites.size()).filter(it -> sites.get(it) == site).boxed().toList();
  }

  private void strike(long atMs, boolean losesForGood) {
    List<Integer> nodes = new ArrayList<>();
    for (int inside : someSite()) {
      if (layout.isHub(inside)) {
        failOver(inside, atMs);
      } else {
        nodes.add(inside);
      }
    }
    int awayMs = dice.between(1_000, dice.oneOf(3_000, 15_000, 60_000));
    boolean journalsSpanSites = setup.replicated() && dice.chance(0.4);
    if (losesForGood) {
      nodes.forEach(node -> faults.add(new Fault(atMs, awayMs, new Fault.LossForGood(node))));
    } else if (journalsSpanSites) {
      nodes.forEach(node -> failOver(node, atMs));
    } else {
      faults.add(new Fault(atMs, awayMs, new Fault.Partition(nodes, /* oneWay= */ false)));
    }
  }

  private void failOver(int participant, long atMs) {
    faults.add(new Fault(atMs, dice.between(700, 2_000), new Fault.Crash(participant)));
  }
}
