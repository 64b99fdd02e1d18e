package obligo.monitor.letters;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import obligo.model.Event;
import obligo.model.Field;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.plan.Keys;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Probe;
import obligo.monitor.settler.Settling;
import obligo.monitor.settler.Watch;
import obligo.monitor.time.Pace.Leg;

/** The settler's half of a conversation with one incarnation of an owner. */
public final class Answerer {
  /**
   * Beyond this, the owner is taken to be away: its obligations are dropped, and it must ask again.
   */
  private static final int MOST_UNSENT_SIGHTINGS = 1 << 20;

  private static final int WORTH_DRAFTING = 4;

  private final Line line;
  private final Settling settler;
  private final AskCodec askCodec = new AskCodec();
  private final AnswerCodec answerCodec = new AnswerCodec();
  private final Long2ObjectMap<RemoteWatch> withdrawable = new Long2ObjectOpenHashMap<>(0);
  private UnsentSightings unsent = new UnsentSightings(0);
  private List<Answers.Declined> declined = new ArrayList<>(0);
  private int waiting;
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
    beforehand.accept(asks.size());
    admit(asks);
    return true;
  }

  /** Until then the letter does not count as heard, so no mark speaks for its obligations. */
  void admitSoon(Asks asks) {
    waiting++;
    settler.soon(
        () -> {
          waiting--;
          admit(asks);
        },
        asks.size());
  }

  /** Returns the work that it took. */
  long admitNow(Asks asks) {
    settler.runTasks();
    return admit(asks);
  }

  private long admit(Asks asks) {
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
    return waiting == 0 && !hasLetter() && wished.ceiling(marked + 1) >= FOREVER;
  }

  public boolean hasLetter() {
    return owedFor != Long.MAX_VALUE;
  }

  /** Drops every obligation. The short ones run out unheard. */
  public void forget() {
    settler.runTasks();
    withdrawable.values().forEach(settler::withdraw);
    withdrawable.clear();
    unsent = new UnsentSightings(0);
    declined = new ArrayList<>(0);
    forgottenBelow = serials;
    forgotten = true;
  }

  /** Lets the shard sort and digest the next letter's sightings, while the others do theirs. */
  void draft() {
    if (unsent.size() >= WORTH_DRAFTING) {
      settler.soon(() -> unsent.tell(serials, marked), unsent.size());
    }
  }

  public void write(BitWriter out) {
    UnsentSightings.Told told = unsent.tell(serials, marked);
    answerCodec.write(
        new Answers(
            heard,
            serials,
            settler.ended(),
            settler.closed(),
            forgotten,
            rateBits(),
            takeNewGaps(),
            declined,
            told.runs(),
            told.digest()),
        out);
    marked = settler.through();
    unsent = new UnsentSightings(unsent.size());
    declined = declined.isEmpty() ? declined : new ArrayList<>(0);
    forgotten = false;
    owedFor = Long.MAX_VALUE;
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
      settler.whenAlone(
          () -> {
            line.rouse().run();
            line.hurry(Leg.ANSWER, newsEpoch);
          });
    }
  }

  private final class RemoteWatch extends Watch {
    final long serial;

    /** The row of its last sighting, if that is still unsent. */
    int latest;

    RemoteWatch(Asked asked, Asks.Item item, long serial) {
      super(asked, item.keyHash(), item.trigger());
      this.serial = serial;
    }

    @Override
    protected void sighted(long epoch, int slot, Event event) {
      Probe probe = asked().question().probes().get(slot);
      List<Field> key =
          hasWholeKey() ? List.of() : ((Probe.Events) probe.target()).index().fields();
      if (serial >= forgottenBelow) {
        latest =
            unsent.count(latest, serial, epoch, slot, (int) probe.cells().of(event), event, key);
        owe(Math.max(epoch, asked().anchor()));
      }
      if (!hasWholeKey()) {
        lockOn(Keys.hash(event, key));
      }
    }

    @Override
    protected void changed(long epoch, int value) {
      if (serial >= forgottenBelow) {
        latest = unsent.set(latest, serial, epoch, value);
        owe(Math.max(epoch, asked().anchor()));
      }
    }

    @Override
    protected boolean mayBeDeclined() {
      return true;
    }

    @Override
    protected void declined(long through, Decline why) {
      finished();
      if (serial >= forgottenBelow) {
        // An epoch that a close has cut short is told together with the close.
        declined.add(new Answers.Declined(serial, Math.min(through, settler.ended()), why));
        owe(why == Decline.TOO_COSTLY ? asked().anchor() : Math.max(0, settler.ended()));
      }
    }

    @Override
    protected void finished() {
      if (Asks.isWithdrawable(asked())) {
        withdrawable.remove(serial);
      }
    }
  }

  /** Bounds what waits for an owner that has stopped acknowledging. */
  public void limitBacklog() {
    if (unsent.size() > MOST_UNSENT_SIGHTINGS) {
      forget();
    }
  }
}
