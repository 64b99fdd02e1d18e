package obligo.monitor.explain;

import static obligo.model.Epochs.FOREVER;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import obligo.monitor.explain.Testimony.Rest;
import obligo.monitor.explain.Testimony.Sighting;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Sightings;
import obligo.monitor.logic.Witness;
import obligo.monitor.plan.AtomProbe;
import org.jspecify.annotations.Nullable;

/** One node's testimony on one probe, as an owner would have learnt it: epoch by epoch. */
final class Recollection implements Witness {
  private static final List<String> STATE_WORDS = List.of("off", "on", "unknown");
  private static final int SIGHTINGS_SHOWN = 100;

  private final Inquest subject;
  private final AtomProbe probe;
  private final String node;
  private final boolean silent;
  private final long mark;
  private final long closedFrom;
  private final List<Sighting> all;
  private final EpochSet declaredGaps;
  private final EpochSet gaps;
  private final Sightings sightings = new Sightings();
  private int revealed;
  private long now = -1;

  /** The epochs before {@code from} were not asked about. A null testimony never came. */
  Recollection(
      Inquest subject, AtomProbe probe, int node, long from, @Nullable Testimony testimony) {
    this.subject = subject;
    this.probe = probe;
    this.node = subject.nameOf(node);
    this.silent = testimony == null;
    Testimony told =
        testimony == null ? new Testimony(0, -1, Rest.NOT_READ, List.of(), List.of()) : testimony;
    mark = told.through();
    closedFrom = told.rest() == Rest.CLOSED ? mark + 1 : FOREVER;
    all = told.sightings().stream().filter(each -> each.probe() == probe.id()).toList();
    EpochSet.Builder declared = new EpochSet.Builder();
    told.gaps().forEach(gap -> declared.add(gap.from(), gap.to() + 1));
    declaredGaps = declared.add(closedFrom, FOREVER).build();
    // Silence proves nothing about what was not read, just as for a gap.
    gaps = declaredGaps.union(EpochSet.of(0, Math.max(from, told.firstKept())));
  }

  @Override
  public long through() {
    long through = Math.min(now, mark);
    return now >= closedFrom || through >= subject.last(probe) ? FOREVER : through;
  }

  @Override
  public EpochSet gaps() {
    return gaps;
  }

  @Override
  public Sightings sightings() {
    return sightings;
  }

  /** The last epoch of which it has anything to say. */
  long end() {
    return closedFrom < FOREVER ? closedFrom : mark;
  }

  /** The epochs at which it says more than that time has passed. */
  LongStream turns() {
    return LongStream.concat(
        LongStream.concat(
            all.stream().mapToLong(Sighting::epoch),
            LongStream.of(subject.last(probe), closedFrom)),
        LongStream.range(0, declaredGaps.runs()).map(run -> declaredGaps.start((int) run)));
  }

  /** Lets all be known that the node had saved by the end of this epoch. */
  void reveal(long epoch, Consumer<String> news) {
    // A close speaks for all later epochs too: from then on each state is unknown.
    long known = epoch >= closedFrom ? FOREVER : epoch;
    for (; revealed < all.size() && all.get(revealed).epoch() <= known; revealed++) {
      Sighting each = all.get(revealed);
      if (isOfState()) {
        sightings.setState(each.epoch(), probe.id(), each.amount());
      } else {
        sightings.addEvents(each.epoch(), probe.id(), each.amount());
      }
      news.accept(
          node
              + ": "
              + describe(each)
              + (each.epoch() < epoch ? " in " + subject.shown(each.epoch()) : ""));
    }
    long gap = declaredGaps.ceiling(Math.max(now + 1, subject.first(probe)));
    boolean begins = gap <= subject.first(probe) || !declaredGaps.contains(gap - 1);
    if (gap <= Math.min(epoch, subject.last(probe)) && begins) {
      news.accept(node + (gap >= closedFrom ? ": closed" : ": a gap from " + subject.shown(gap)));
    }
    now = epoch;
  }

  /** What was asked, and what had come back by the last epoch that was revealed. */
  Story.Obligation obligation() {
    long last = subject.last(probe);
    EpochSet shown =
        declaredGaps.intersection(EpochSet.of(subject.first(probe), Math.min(now, last) + 1));
    return new Story.Obligation(
        node,
        subject.rule().wording.asked(probe, subject.trigger()),
        subject.shown(subject.first(probe)),
        last < FOREVER ? subject.shown(last) : null,
        silent ? null : subject.shown(Math.min(Math.min(now, last), end())),
        LongStream.range(0, shown.runs())
            .mapToObj(
                run ->
                    new Testimony.Span(
                        subject.shown(shown.start((int) run)),
                        subject.shown(shown.end((int) run) - 1)))
            .toList(),
        all.subList(Math.max(0, revealed - SIGHTINGS_SHOWN), revealed).stream()
            .map(this::shown)
            .toList());
  }

  private Story.Sighting shown(Sighting each) {
    long epoch = subject.shown(each.epoch());
    return isOfState()
        ? new Story.Sighting(epoch, null, null, null, STATE_WORDS.get(each.amount()))
        : new Story.Sighting(epoch, each.amount(), each.index(), each.event(), null);
  }

  private String describe(Sighting each) {
    if (isOfState()) {
      return probe.name() + " " + STATE_WORDS.get(each.amount());
    }
    return probe.name() + (each.amount() > 1 ? " " + each.amount() + " times" : "");
  }

  private boolean isOfState() {
    return probe.index().ofState();
  }
}
