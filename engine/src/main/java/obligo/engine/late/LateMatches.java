package obligo.engine.late;

import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import obligo.formats.AddedTypes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.DelayedEvents;
import obligo.formats.Format;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.Truth;
import obligo.model.DelayedEvent;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.SavedEpochs;
import obligo.model.Verdict;
import obligo.transport.Gossip;
import obligo.transport.Transport;
import obligo.verdicts.pending.Doubts;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/** Doubts an instance if a late event that it may match has moved across a {@link Boundary}. */
public final class LateMatches implements Doubts {
  private static final int FIRST_CHECKPOINT_WITH_THEM = 13;
  private static final int FIRST_HUB_CHECKPOINT_WITH_THEM = 3;

  /** An event that is later than this is taken to have crossed the window of some step. */
  private static final int MOST_EPOCHS_SEARCHED = 4096;

  private record Listed(int node, boolean isSealed) {}

  private final int self;
  private final PendingInstances pending;
  private final LateGossip gossip;
  private final AddedTypes types;
  private final Map<Listed, LateIndex> indexes = new HashMap<>();
  private final IdentityHashMap<Rule, List<Boundary>> boundaries = new IdentityHashMap<>();
  private int version;

  private LateMatches(int self, PendingInstances pending, LateGossip gossip) {
    this.self = self;
    this.pending = pending;
    this.gossip = gossip;
    types = new AddedTypes(() -> pending.rulebook().versions().getLast().ruleSet().schema());
  }

  /**
   * Every monitor must call this before it opens its transport.
   *
   * @param journal with its events as they are stored. Null for a hub
   */
  public static LateMatches guard(
      int self, PendingInstances pending, Transport transport, @Nullable SavedEpochs journal) {
    var gossip = new LateGossip(self, journal);
    transport.spread(gossip);
    var late = new LateMatches(self, pending, gossip);
    pending.heed(late);
    return late;
  }

  /** For a thread of a router that owns no instances, and only passes late events on. */
  public static Gossip passingThrough(int self) {
    return new LateGossip(self, null);
  }

  /** A node must call this before it answers a peer from what other nodes have answered. */
  public void passOnTo(int peer) {
    gossip.passOnTo(peer);
  }

  /**
   * The late events of other nodes, or no bytes if there are none. Whoever stores what follows from
   * their answers must store these too, since a successor may never hear from them again.
   */
  public byte[] toBytes() {
    return takeNews(new HashMap<>());
  }

  /** The same for those saved after each node's epoch in this map, which it moves on. */
  public byte[] takeNews(Map<Integer, Long> storedThrough) {
    return gossip.takeNewsForASuccessor(storedThrough);
  }

  /** Takes what a predecessor has stored, in the order in which it did. */
  public void inherit(byte[] stored) {
    gossip.inherit(stored);
  }

  /** Writes what follows the header of a hub's checkpoint. */
  public void writeHubCheckpoint(ByteWriter residuals, ByteWriter out) {
    out.writeBytes(residuals.size() == 0 ? new byte[0] : toBytes());
    out.writeRaw(residuals);
  }

  /** Inherits the late events of a hub's checkpoint, and returns a reader of its residuals. */
  public ByteReader openHubCheckpoint(byte[] checkpoint) {
    var in = new ByteReader(checkpoint);
    boolean hasThem =
        Format.CHECKPOINT.isFormatOf(checkpoint)
            ? Format.CHECKPOINT.readHeader(in) >= FIRST_CHECKPOINT_WITH_THEM
            : Format.HUB_CHECKPOINT.readHeader(in) >= FIRST_HUB_CHECKPOINT_WITH_THEM;
    if (hasThem) {
      inherit(in.readBytes());
    }
    return in;
  }

  @Override
  public boolean hasAny() {
    return !gossip.known().isEmpty();
  }

  @Override
  public boolean includes(
      long epoch, int number, @Nullable Event trigger, Verdict verdict, Basis basis) {
    if (!hasAny()) {
      return false;
    }
    if (version != pending.rulebook().version()) {
      version = pending.rulebook().version();
      indexes.clear();
      boundaries.clear();
    }
    Rule rule = pending.rulebook().inForceAt(epoch).ruleSet().rules().get(number);
    for (Boundary each : boundaries.computeIfAbsent(rule, it -> Boundary.allOf(it.formula()))) {
      if (each.mayProve(verdict) && isCrossed(each, epoch, trigger, verdict, basis)) {
        return trigger == null
            || LateTriggers.truthInAnyEpoch(rule.formula(), trigger) == Truth.UNKNOWN;
      }
    }
    return false;
  }

  private boolean isCrossed(
      Boundary boundary, long saved, @Nullable Event trigger, Verdict verdict, Basis basis) {
    Basis resting =
        boundary.byAbsence().contains(verdict) ? new Basis(basis.delay(), basis.moved()) : basis;
    long epoch = saved - basis.delay();
    long first = Epochs.plus(epoch, boundary.first());
    long last = Epochs.plus(epoch, boundary.last());
    for (Map.Entry<Integer, DelayedEvents> sealed : gossip.known().entrySet()) {
      int node = sealed.getKey();
      Event itself =
          node == self && epoch < saved && boundary.excludesTheTrigger() ? trigger : null;
      for (boolean isSealed : List.of(true, false)) {
        DelayedEvents events = isSealed ? sealed.getValue() : gossip.unsealedOf(node);
        if (events.lastSaved() >= first
            && mayInclude(boundary.atom().place(), node, trigger)
            && indexOf(new Listed(node, isSealed), events)
                .hasAnyAcross(
                    first,
                    last,
                    new Matcher(boundary.atom(), trigger),
                    resting,
                    late -> holdsFor(late, boundary.scope(), first, last, basis),
                    allButOne(epoch, saved, itself)
                        .and(late -> !isSealed || !isMoved(boundary, node, late, resting)))) {
          return true;
        }
      }
    }
    return false;
  }

  /** One with no fields stands for events that may be saved in any of its epochs. */
  private static boolean holdsFor(
      DelayedEvent late, Boundary.Scope scope, long first, long last, Basis basis) {
    return switch (scope) {
      case Boundary.Scope.Always _ -> true;
      case Boundary.Scope.OfRepeats _ ->
          late.mayRepeat() && (late.event() == null || late.saved() <= last);
      case Boundary.Scope.OfTwins _ -> late.mayBeATwin();
      case Boundary.Scope.AfterAMatch(long epochs) -> {
        long from = Math.max(first, late.earliest() + 1);
        long to = Math.min(last, late.saved());
        yield to - from > MOST_EPOCHS_SEARCHED
            || LongStream.rangeClosed(from - epochs, to - epochs).anyMatch(basis.mayHaveBoundIn());
      }
    };
  }

  private static boolean isMoved(Boundary boundary, int node, DelayedEvent late, Basis basis) {
    return !basis.moved().isEmpty()
        && basis.moved().contains(new Moved(boundary.atom(), node, late));
  }

  /** One event is known not to match. Another that is equal to it still may. */
  private static Predicate<DelayedEvent> allButOne(long own, long saved, @Nullable Event exempt) {
    int[] seen = {0};
    return late ->
        exempt == null
            || late.earliest() != own
            || late.saved() != saved
            || !exempt.equals(late.event())
            || ++seen[0] > 1;
  }

  /** As {@link LateIndex#visit}, for the sealed epochs of each node of the atom's place. */
  void visitSealed(
      Formula.EventAtom atom,
      Event trigger,
      long first,
      long last,
      BiPredicate<Integer, DelayedEvent> visitor) {
    var matcher = new Matcher(atom, trigger);
    gossip
        .known()
        .forEach(
            (node, events) -> {
              if (events.lastSaved() >= first && mayInclude(atom.place(), node, trigger)) {
                indexOf(new Listed(node, true), events)
                    .visit(first, last, matcher, late -> visitor.test(node, late));
              }
            });
  }

  private LateIndex indexOf(Listed name, DelayedEvents events) {
    return indexes.compute(
        name,
        (_, old) -> old != null && old.isOf(events) ? old : new LateIndex(events, types::numbered));
  }

  private boolean mayInclude(Place place, int node, @Nullable Event trigger) {
    return switch (place) {
      case Place.Named named -> Collections.binarySearch(named.members(), node) >= 0;
      case Place.Here _ -> node == self;
      case Place.Addressed(var field) ->
          trigger == null || (!field.isAbsentIn(trigger) && trigger.words()[field.slot()] == node);
      case Place.OfBound _ -> true;
    };
  }
}
