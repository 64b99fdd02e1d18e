package obligo.monitor.letters;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.Prefetch;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.plan.Keys;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Probe;
import obligo.monitor.settler.Settling;
import obligo.monitor.settler.Watch;
import obligo.monitor.time.Pace.Leg;
import org.jspecify.annotations.Nullable;

/** The settler's half of a conversation with one incarnation of an owner. */
public final class Answerer {
  /**
   * Beyond this, the owner is taken to be away: its obligations are dropped, and it must ask again.
   */
  private static final int MOST_UNSENT_SIGHTINGS = 1 << 20;

  private static final class Sighting {
    final RemoteWatch watch;
    final long serial;
    final long epoch;
    final int slot;
    final Event event;
    final int cell;
    int amount;

    Sighting(RemoteWatch watch, long epoch, int slot, Event event, int cell) {
      this.watch = watch;
      this.cell = cell;
      this.serial = watch.serial;
      this.epoch = epoch;
      this.slot = slot;
      this.event = event;
    }

    boolean sharesRunWith(Sighting other) {
      return epoch == other.epoch && slot == other.slot && amount == other.amount;
    }

    List<Field> key() {
      return ((Probe.Events) watch.asked().question().probes().get(slot).target()).index().fields();
    }
  }

  private static final Comparator<Sighting> IN_RUNS =
      (left, right) -> {
        if (left.sharesRunWith(right)) {
          return Long.compare(right.serial, left.serial);
        }
        int order = Long.compare(left.epoch, right.epoch);
        order = order != 0 ? order : Integer.compare(left.slot, right.slot);
        return order != 0 ? order : Integer.compare(left.amount, right.amount);
      };

  private final Line line;
  private final Settling settler;
  private final AskCodec askCodec = new AskCodec();
  private final AnswerCodec answerCodec = new AnswerCodec();
  private final Long2ObjectMap<RemoteWatch> withdrawable = new Long2ObjectOpenHashMap<>(0);
  private List<Sighting> unsent = new ArrayList<>();
  private long heard;
  private long serials;
  private long forgottenBelow;
  private boolean forgotten;
  private EpochSet wished = EpochSet.NONE;
  private long marked = -1;
  private long firstAsked = FOREVER;
  private EpochSet toldGaps = EpochSet.NONE;
  private int rateBits = Answers.UNKNOWN_RATE;
  private long owedFor = Long.MAX_VALUE;

  Answerer(Line line, Settling settler) {
    this.line = line;
    this.settler = settler;
  }

  Asks read(Plans plans, BitReader in) {
    return askCodec.read(plans, in);
  }

  /**
   * Reads a letter and admits its obligations, if all are acceptable.
   *
   * @param beforehand is told how many they are, and may read what follows them
   */
  public boolean admitIf(
      Predicate<Watch.Asked> acceptable, IntConsumer beforehand, Plans plans, BitReader in) {
    Asks asks = read(plans, in);
    if (!asks.groups().stream().map(Asks.Group::asked).allMatch(acceptable)) {
      return false;
    }
    beforehand.accept(asks.groups().stream().mapToInt(group -> group.items().size()).sum());
    admit(asks);
    return true;
  }

  /** Hands a letter's obligations to the settler. Returns the work that it took. */
  long admit(Asks asks) {
    List<RemoteWatch> watches = new ArrayList<>();
    long firstAnchor = asks.groups().isEmpty() ? 0 : FOREVER;
    for (Asks.Group group : asks.groups()) {
      firstAsked = Math.min(firstAsked, group.asked().first());
      firstAnchor = Math.min(firstAnchor, group.asked().anchor());
      for (Asks.Item item : group.items()) {
        RemoteWatch watch = new RemoteWatch(group.asked(), item, serials++);
        watches.add(watch);
        if (Asks.isWithdrawable(group.asked())) {
          withdrawable.put(watch.serial, watch);
        }
      }
    }
    long work = settler.admit(watches);
    for (long serial : asks.withdrawn()) {
      RemoteWatch watch = withdrawable.remove(serial);
      if (watch != null) {
        settler.withdraw(watch);
      }
    }
    heard++;
    Asks.Wish wish = asks.wish();
    if (wish != null) {
      wished = wished.union(wish.epochs()).intersection(EpochSet.of(marked + 1, FOREVER));
      if (wish.from() <= settler.through()) {
        owe(Math.max(wish.from(), firstAnchor));
      }
    }
    if (settler.closed()) {
      owe(0);
    }
    return work;
  }

  /** The settler has moved on, so a progress mark may be owed. */
  public void review() {
    long wanted = wished.ceiling(marked + 1);
    if (wanted <= settler.through() && wanted < FOREVER) {
      owe(wanted);
    } else if (settler.closed() && marked < FOREVER) {
      owe(settler.ended());
    }
  }

  boolean isAtRest() {
    return !hasLetter() && wished.ceiling(marked + 1) >= FOREVER;
  }

  public boolean hasLetter() {
    return owedFor != Long.MAX_VALUE;
  }

  /** Drops every obligation. The short ones run out unheard. */
  public void forget() {
    withdrawable.values().forEach(settler::withdraw);
    withdrawable.clear();
    unsent = new ArrayList<>();
    forgottenBelow = serials;
    forgotten = true;
  }

  public void write(BitWriter out) {
    long sum = 0;
    for (Sighting sighting : unsent) {
      sum += sighting.watch.serial + sighting.event.words().length;
    }
    Prefetch.keep(sum);
    Sorting.sort(unsent, this::roughOrder, IN_RUNS);
    BitWriter keys = new BitWriter();
    boolean fingerprints = false;
    List<Answers.Run> runs = new ArrayList<>();
    for (int from = 0, to = 0; from < unsent.size(); from = to) {
      Sighting first = unsent.get(from);
      while (to < unsent.size() && unsent.get(to).sharesRunWith(first)) {
        to++;
      }
      long[] ages = new long[to - from];
      int[] cells = new int[to - from];
      for (int i = from; i < to; i++) {
        Sighting sighting = unsent.get(i);
        sighting.watch.latest = null;
        ages[i - from] = serials - 1 - sighting.serial;
        cells[i - from] = sighting.cell;
        if (!sighting.watch.hasWholeKey()) {
          Values.write(sighting.event, sighting.key(), keys);
          fingerprints = true;
        }
      }
      runs.add(new Answers.Run(first.epoch, first.slot, first.amount, ages, cells));
    }
    byte[] digest = fingerprints ? Values.digest(keys) : new byte[0];
    answerCodec.write(
        new Answers(
            heard,
            serials,
            settler.ended(),
            settler.closed(),
            forgotten,
            rateBits(),
            takeNewGaps(),
            runs,
            digest),
        out);
    marked = settler.through();
    unsent.clear();
    forgotten = false;
    owedFor = Long.MAX_VALUE;
  }

  private long roughOrder(Sighting sighting) {
    return Math.clamp(sighting.epoch - marked, -128, 127) * (1L << 56)
        + Math.min(sighting.slot, 255) * (1L << 48)
        + Math.min(serials - sighting.serial, 1L << 27) * (1L << 20);
  }

  private EpochSet takeNewGaps() {
    EpochSet relevant = settler.gaps().intersection(EpochSet.of(firstAsked, FOREVER));
    EpochSet news = relevant.isEmpty() ? relevant : relevant.without(toldGaps);
    toldGaps = relevant;
    return news;
  }

  /** Rises at once and falls late, so that it seldom has to be sent. */
  private int rateBits() {
    int now = UnsentSlips.bitsOf((long) (1.4 * settler.eventsAnEpoch()));
    if (settler.eventsAnEpoch() >= 0 && (now > rateBits || now < rateBits - 1)) {
      rateBits = now;
    }
    return rateBits;
  }

  /** A letter must leave in time for news of this epoch. */
  public void owe(long newsEpoch) {
    if (newsEpoch < owedFor) {
      owedFor = newsEpoch;
      line.rouse().run();
      line.hurry(Leg.ANSWER, newsEpoch);
    }
  }

  private final class RemoteWatch extends Watch {
    final long serial;
    @Nullable Sighting latest;

    RemoteWatch(Asked asked, Asks.Item item, long serial) {
      super(asked, item.keyHash(), item.trigger());
      this.serial = serial;
    }

    @Override
    protected void sighted(long epoch, int slot, Event event) {
      Sighting last = latest;
      int cell = (int) asked().question().probes().get(slot).cells().of(event);
      boolean again =
          last != null
              && last.epoch == epoch
              && last.slot == slot
              && last.cell == cell
              && hasSameKey(last, event);
      Sighting sighting = last != null && again ? last : start(epoch, slot, event, cell);
      sighting.amount++;
      if (!hasWholeKey()) {
        lockOn(Keys.hash(event, sighting.key()));
      }
    }

    @Override
    protected void changed(long epoch, int value) {
      Sighting last = latest;
      (last != null && last.epoch == epoch ? last : start(epoch, 0, Event.UNDECLARED, 0)).amount =
          value;
    }

    @Override
    protected void finished() {
      if (Asks.isWithdrawable(asked())) {
        withdrawable.remove(serial);
      }
    }

    private boolean hasSameKey(Sighting sighting, Event event) {
      return sighting.key().stream()
          .allMatch(field -> Keys.equal(event, field, sighting.event, field));
    }

    private Sighting start(long epoch, int slot, Event event, int cell) {
      Sighting sighting = new Sighting(this, epoch, slot, event, cell);
      if (serial >= forgottenBelow) {
        latest = sighting;
        unsent.add(sighting);
        owe(Math.max(epoch, asked().anchor()));
      }
      return sighting;
    }
  }

  /** Bounds what waits for an owner that has stopped acknowledging. */
  public void limitBacklog() {
    if (unsent.size() > MOST_UNSENT_SIGHTINGS) {
      forget();
    }
  }
}
