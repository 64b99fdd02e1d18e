package obligo.monitor.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Question;
import obligo.verdicts.docket.Docket;
import obligo.verdicts.docket.Page;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CasesTest {
  private static final Layout LAYOUT = new Layout(List.of(0, 0, 0), 1);
  private static final Rulebook RULES =
      Rulebook.of(
          Rules.compile(
              """
              event order(account: int, item: int, bank: node)
              event paid(account: int)
              event shipped(item: int)
              rule served on o: order at x
                expect eventually[0,9] paid(account == o.account) at o.bank
                  and eventually[0,9] shipped(item == o.item) at all
              """,
              new Topology(List.of("x", "y", "z"), Map.of())));
  private static final int BANK = 1;

  private final Docket docket = new Docket(LAYOUT, 0, RULES);
  private final Map<Integer, Recorder> nodes = new HashMap<>();
  private final Recorder bankPool = new Recorder(BANK, false);
  private final List<Recorder> itemPools = List.of(new Recorder(3, true), new Recorder(4, true));
  private final Cases cases =
      new Cases(
          0,
          new Plans(RULES),
          docket,
          this::node,
          new Pools(),
          0,
          new WorkScheduler(1_000_000, 1_000_000, 100));

  @Test
  void aCaseDoesNotShareAnObligationThatLeftWithAShelvedOne() {
    open(order(7, 0), order(7, 1));
    bankPool.dissolve();
    itemPools.getFirst().dissolve();
    Shelf shelf = new Shelf();

    cases.replaceDissolved(shelf);

    assertThat(shelf.size()).as("the first order, whose item has lost its pool").isEqualTo(1);
    assertThat(node(BANK).open).as("asked for the second order").hasSize(1);
  }

  private void open(Event... triggers) {
    Page page = Objects.requireNonNull(docket.declare(0, List.of(triggers)));
    for (int entry = 0; entry < triggers.length; entry++) {
      cases.open(cases.sheetOf(page), entry, triggers[entry]);
    }
    cases.progressWoken();
  }

  private Recorder node(int number) {
    return nodes.computeIfAbsent(number, _ -> new Recorder(number, false));
  }

  private static Event order(long account, long item) {
    return new Event(0, new long[] {account, item, BANK}, Event.NO_TEXTS);
  }

  /** One for the bank, and two that share out the items. */
  private final class Pools implements StandIns {
    @Override
    public @Nullable Source standIn(Question question, Event trigger, long first) {
      boolean ofItem = question.strand().key().getFirst().name().equals("item");
      Source pool = ofItem ? itemPools.get((int) trigger.words()[1]) : bankPool;
      return pool.isDissolved() ? null : pool;
    }

    @Override
    public boolean areInUse() {
      return true;
    }

    @Override
    public boolean havePassed(long epoch) {
      return false;
    }

    @Override
    public boolean takeDissolved() {
      return true;
    }
  }

  /** Keeps what it is asked, and never answers. */
  private static final class Recorder extends Source {
    final List<Obligation> open = new ArrayList<>();
    private final boolean group;

    Recorder(int node, boolean group) {
      super(node);
      this.group = group;
    }

    @Override
    public boolean isGroup() {
      return group;
    }

    @Override
    public long mark() {
      return -1;
    }

    @Override
    public EpochSet gaps() {
      return EpochSet.NONE;
    }

    @Override
    public long ended() {
      return -1;
    }

    @Override
    public boolean congested() {
      return false;
    }

    @Override
    protected void ask(Obligation obligation) {
      open.add(obligation);
    }

    @Override
    protected void withdraw(Obligation obligation) {
      open.remove(obligation);
    }

    @Override
    protected void awaited(long epoch) {}
  }
}
