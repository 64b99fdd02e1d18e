package obligo.monitor.pool;

import java.util.List;
import obligo.monitor.letters.Asker;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.owner.Obligation;
import obligo.monitor.owner.Source;

/** A pool as the source for one member, or for a group, until its roll is renewed. */
final class StandIn extends Source {
  private final Asker asker;
  private final boolean forGroup;
  private final List<Integer> leftOut;
  private final long from;
  private long mark = -1;
  private EpochSet gaps = EpochSet.NONE;

  private StandIn(int node, Asker asker, boolean forGroup, List<Integer> leftOut, long from) {
    super(node);
    this.asker = asker;
    this.forGroup = forGroup;
    this.leftOut = leftOut;
    this.from = from;
  }

  static StandIn forMember(int node, Asker asker, long from) {
    return new StandIn(node, asker, false, List.of(), from);
  }

  static StandIn forGroup(List<Integer> leftOut, Asker asker, long from) {
    return new StandIn(asker.node(), asker, true, leftOut, from);
  }

  /** The first epoch that it may be asked about. */
  long from() {
    return from;
  }

  /** Takes the news of a letter whose sightings have been passed on. */
  void advance(long newMark, EpochSet moreGaps) {
    mark = newMark;
    gaps = moreGaps.isEmpty() ? gaps : gaps.union(moreGaps);
    wakeDue();
  }

  @Override
  public boolean isGroup() {
    return forGroup;
  }

  @Override
  public List<Integer> leftOut() {
    return leftOut;
  }

  /** Its answers come just after the owner's turn, and waiting for the next leaves no margin. */
  @Override
  protected int hasteEpochs() {
    return 1;
  }

  /** Once it is dissolved, obligations may yet be admitted that its last mark did not speak for. */
  @Override
  public long mark() {
    return isDissolved() ? -1 : mark;
  }

  @Override
  public EpochSet gaps() {
    return gaps;
  }

  @Override
  public long ended() {
    return asker.ended();
  }

  @Override
  public boolean congested() {
    return asker.congested();
  }

  @Override
  protected void ask(Obligation obligation) {
    asker.ask(obligation);
  }

  @Override
  protected void withdraw(Obligation obligation) {
    asker.withdraw(obligation);
  }

  /** A pool marks every epoch, unasked. */
  @Override
  protected void awaited(long epoch) {}
}
