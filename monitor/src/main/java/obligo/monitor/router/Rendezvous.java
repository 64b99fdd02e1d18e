package obligo.monitor.router;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.model.Prefetch;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.MatchRoom;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Template;
import org.jspecify.annotations.Nullable;

/**
 * Where one partition of the keys of one index meet. The members feed it short fingerprints, and it
 * joins them with the obligations that it is asked, whichever comes first.
 *
 * <p>A fingerprint that does not fit proves that there is no match. One that fits proves nothing,
 * so the rendezvous fetches the event's whole key, and then answers by itself. An obligation that
 * reads a state is instead forwarded to each member that fits, and so is one for whose candidates
 * or matches there is no room.
 */
final class Rendezvous {
  /** What a new obligation finds here. */
  static final class Findings {
    /** The members that must answer for themselves, perhaps more than once. */
    final IntArrayList toAsk = new IntArrayList();

    final List<Candidate> candidates = new ArrayList<>();
  }

  /** What it was fed in some epochs, and how many of those keys it fetched. */
  record Usage(double keysAnEpoch, double fetchedShare) {}

  /** Takes the keys between the search for some obligations and the start of a member's feed. */
  private final class LeftOut implements PastFeed.Listener {
    @Override
    public void fed(NodeLink link, long digest, long epoch) {
      waiting.find(digest, Feed.LONGEST_FINGERPRINT, found);
      for (int i = 0; i < found.size(); i++) {
        RoutedObligation routed = waiting.get(found.getInt(i));
        if (routed.isSearched && waiting.wants(found.getInt(i), epoch)) {
          link.forwardLate(routed);
        }
      }
    }

    @Override
    public void lacks(NodeLink link, long before) {
      waitingFor(link.node(), 0, before)
          .filter(routed -> routed.isSearched && routed.searchedUntil < before)
          .forEach(RoutedObligation::askAgain);
    }
  }

  /** The fits of a bunch of events are offered together, unless a hot key makes more than this. */
  private static final int MOST_FITS_TOGETHER = 16 * Prefetch.BUNCH;

  private final Feed.Terms terms;
  private final PastSearch past;
  private final List<PastFeed> leftOut = new ArrayList<>();
  private final IntFunction<NodeLink> links;
  private final FedEvents events;
  private final FedStateKeys stateKeys = new FedStateKeys();
  private final WaitingObligations waiting = new WaitingObligations();
  private final Int2ObjectMap<Member> members = new Int2ObjectLinkedOpenHashMap<>();
  private final Set<NodeSet> groups = new HashSet<>();
  private final IntArrayList found = new IntArrayList();
  private final IntArrayList fittingPlaces = new IntArrayList();
  private final List<FedEvent> fittingEvents = new ArrayList<>();

  /** The length of the fingerprints of a new member. */
  private int bits;

  private long firstHeld;

  /** It has forgotten the events before this epoch. */
  private long firstKept;

  /** No member's feed begins after this. */
  private long latestFirst;

  private long keysFed;
  private long keysFetched;

  /** Summed over the members. */
  private long epochsFed;

  private boolean isClosed;

  /** {@code terms} name the index, the partition and the first epoch to be fed. */
  Rendezvous(Feed.Terms terms, int bits, IntFunction<NodeLink> links, CatchUpRoom room) {
    this.past =
        new PastSearch(terms, room, () -> members.values().stream().map(Member::link).toList());
    this.terms = terms;
    this.bits = bits;
    this.links = links;
    this.events = new FedEvents(terms.index().lookBack());
    this.firstHeld = terms.from();
    this.latestFirst = terms.from();
  }

  Feed.Terms terms() {
    return terms;
  }

  /** Gives the feeds at least so many bits, or {@code forGuessing} as many as a guess needs. */
  void reviseBits(double least, boolean forGuessing) {
    bits = (int) Math.round(least);
    for (Member member : members.values()) {
      member.wantBits(Math.max(least, forGuessing ? member.link().fetches().guessingBits() : 0));
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Since the last call, or null if too little has been fed to tell. */
  @Nullable Usage takeUsage() {
    if (epochsFed < Math.max(1, members.size())) {
      return null;
    }
    var usage =
        new Usage((double) keysFed * members.size() / epochsFed, keysFetched / (1.0 + keysFed));
    keysFed = 0;
    keysFetched = 0;
    epochsFed = 0;
    return usage;
  }

  /**
   * Makes members of an obligation's nodes, and counts those whose feeds lack its first epoch. If
   * any does, so will probably those that have yet to begin.
   */
  int enrol(RoutedObligation routed, int slot) {
    NodeSet nodes = routed.asked.nodes();
    if (groups.add(nodes)) {
      nodes.stream()
          .filter(node -> !members.containsKey(node))
          .forEach(node -> join(node, routed.tick));
    }
    long from = routed.asked.first(routed.asked.template().selector(slot));
    if (from < firstHeld || from >= latestFirst) {
      return from < firstHeld ? nodes.size() : 0;
    }
    return (int)
        nodes.stream()
            .mapToObj(members::get)
            .filter(member -> from < member.first() || member.next() <= from)
            .count();
  }

  /** Whether its events do not fit, so that it lacks some of what even this epoch looks back on. */
  boolean isOverfullAt(long epoch) {
    return firstKept > Math.max(0, epoch - terms.index().lookBack());
  }

  /**
   * Searches what has been fed for one selector of a new obligation, and keeps that for the rest.
   */
  void admit(RoutedObligation routed, int slot, Findings findings) {
    IncomingObligation asked = routed.asked;
    Selector selector = asked.template().selector(slot);
    NodeSet nodes = asked.nodes();
    long from = asked.first(selector);
    long live = Math.max(firstHeld, latestFirst);
    if (routed.isSearched) {
      routed.searchedUntil = Math.min(routed.searchedUntil, live);
      past.admit(routed, slot, from, asked.last(selector), live);
    } else if (from < live) {
      nodes.stream()
          .filter(node -> from < Math.max(firstHeld, members.get(node).first()))
          .forEach(findings.toAsk::add);
    }
    if (terms.index().ofState()) {
      stateKeys.forEachNode(asked.keyHigh(), findings.toAsk::add);
    } else {
      events.forEachFit(
          asked.keyHigh(),
          asked.keyBits(),
          from,
          asked.last(selector),
          event -> {
            if (nodes.contains(event.node())) {
              note(
                  new Candidate(
                      routed, slot, members.get(event.node()), event, false, routed.originMs),
                  findings);
            }
          });
    }
    if (waiting.hasGrown()) {
      sweep();
    }
    waiting.add(routed, slot);
  }

  /** Lets go of the obligations that no key can match any more. */
  void sweep() {
    waiting.sweep(slowest(), members.values().stream().mapToLong(Member::next).max().orElse(0));
  }

  WaitingObligations waiting() {
    return waiting;
  }

  /** Reads the start of what admitting an obligation will: see {@link Prefetch}. */
  long prefetch(long digest, boolean looksBack) {
    return waiting.prefetch(digest) + events.prefetch(digest, looksBack ? 3 : 1);
  }

  /** Takes the fingerprints of some events, whose numbers begin with {@code first}. */
  void addEvents(Member member, Feed.Keys keys, int length, long first) {
    LongArrayList digests = keys.digests();
    for (int start = 0; start < digests.size(); start += Prefetch.BUNCH) {
      int end = Math.min(digests.size(), start + Prefetch.BUNCH);
      long read = 0;
      for (int i = start; i < end; i++) {
        read += prefetch(digests.getLong(i), false);
      }
      for (int i = start; i < end; i++) {
        long epoch = keys.epochs().getLong(i);
        FedEvent event = events.add(member.node(), digests.getLong(i), length, epoch, first + i);
        waiting.find(digests.getLong(i), length, found);
        for (int fit = 0; fit < found.size(); fit++) {
          if (epoch <= waiting.last(found.getInt(fit))) {
            fittingPlaces.add(found.getInt(fit));
            fittingEvents.add(event);
          }
        }
        if (fittingPlaces.size() > MOST_FITS_TOGETHER) {
          offerFits(member);
        }
      }
      Prefetch.keep(read);
      offerFits(member);
    }
  }

  void addStateKey(Member member, long digest, int length) {
    stateKeys.add(member.node(), digest, length);
    waiting.find(digest, length, found);
    for (int i = 0; i < found.size(); i++) {
      RoutedObligation routed = waiting.get(found.getInt(i));
      if (waiting.last(found.getInt(i)) >= member.next() && routed.mayGoTo(member.node())) {
        member.forwardWaiting(routed);
      }
    }
  }

  /** A member's feed goes on from this epoch, and leaves out any that it has yet to send before. */
  void restartFeed(Member member, long epoch) {
    stateKeys.restart(member.node());
    latestFirst = Math.max(latestFirst, epoch);
    if (epoch <= member.next()) {
      return;
    }
    long from = epoch;
    for (RoutedObligation routed : waitingFor(member.node(), member.next(), epoch).toList()) {
      if (!routed.isSearched) {
        routed.askAgain();
      } else if (routed.asked.last() >= routed.searchedUntil) {
        from = Math.min(from, Math.max(member.next(), routed.searchedUntil));
      }
    }
    // Those that are searched would otherwise come again for each member that begins late.
    if (from < epoch) {
      var feed = new PastFeed(member.link(), terms.between(from, epoch), new LeftOut());
      feed.holdCoverage();
      leftOut.add(feed);
    }
  }

  void step() {
    past.step();
  }

  void review() {
    leftOut.removeIf(PastFeed::isOver);
    past.review();
  }

  void countFed(int keys, long epochs) {
    keysFed += keys;
    epochsFed += epochs;
  }

  void countFetchedKey() {
    keysFetched++;
  }

  void restarted(int node) {
    Member member = members.get(node);
    if (member != null) {
      member.restarted();
    }
  }

  void forgetBefore(long epoch) {
    firstKept = events.forgetBefore(epoch);
    firstHeld = Math.max(firstHeld, firstKept);
  }

  /** What its tables take of the heap. */
  long bytes() {
    return terms.index().ofState() ? stateKeys.bytes() : events.bytes();
  }

  /** For a rendezvous of events that holds some. */
  void forgetOldest() {
    forgetBefore(events.endOfOldest());
  }

  /** Ends the feeds. What waited for them must be asked again. */
  void close() {
    isClosed = true;
    long slowest = slowest();
    for (int place = 0; place < waiting.size(); place++) {
      if (waiting.last(place) >= slowest) {
        waiting.get(place).askAgain();
      }
    }
    members.values().forEach(member -> member.link().unsubscribe(member));
    leftOut.forEach(PastFeed::close);
    past.close();
  }

  /** The first epoch that some member has yet to feed. */
  private long slowest() {
    return LongStream.concat(
            members.values().stream().mapToLong(Member::next),
            leftOut.stream().mapToLong(PastFeed::next))
        .min()
        .orElse(0);
  }

  /** The obligations that rely on a member's feed for some of these epochs. */
  private Stream<RoutedObligation> waitingFor(int node, long from, long until) {
    return IntStream.range(0, waiting.size())
        .filter(place -> waiting.last(place) >= from)
        .mapToObj(waiting::get)
        .filter(routed -> routed.asked.from() < until && routed.mayGoTo(node));
  }

  private void offerFits(Member member) {
    long read = 0;
    for (int i = 0; i < fittingPlaces.size(); i++) {
      read += waiting.get(fittingPlaces.getInt(i)).asked.prefetch();
    }
    Prefetch.keep(read);
    for (int i = 0; i < fittingPlaces.size(); i++) {
      offer(member, fittingEvents.get(i), fittingPlaces.getInt(i));
    }
    fittingPlaces.clear();
    fittingEvents.clear();
  }

  private void offer(Member member, FedEvent event, int place) {
    RoutedObligation routed = waiting.get(place);
    Template template = routed.asked.template();
    int slot = waiting.slot(place);
    if (!routed.mayGoTo(member.node())
        || event.epoch() < routed.asked.first(template.selector(slot))) {
      return;
    }
    if (template.readsState() || routed.isSearched) {
      member.forwardWaiting(routed);
    } else {
      long originMs = member.link().policy().originMs();
      member.link().fetches().offer(new Candidate(routed, slot, member, event, true, originMs));
    }
  }

  private static void note(Candidate candidate, Findings findings) {
    boolean canDecide = candidate.isComplete() || candidate.member().canFetch(candidate.number());
    RoutedObligation routed = candidate.routed();
    int count = findings.candidates.size() + 1;
    boolean hasRoom =
        candidate.member().link().fetches().admits(count)
            && (count <= MatchRoom.FEW || !routed.asked.lacksRoomForMatches());
    if (canDecide && hasRoom && !routed.isSearched && !routed.asked.template().readsState()) {
      findings.candidates.add(candidate);
    } else {
      findings.toAsk.add(candidate.member().node());
    }
  }

  private void join(int node, long tick) {
    NodeLink link = links.apply(node);
    var member = new Member(this, link, link.nextFeed(), firstHeld, bits);
    members.put(node, member);
    link.subscribe(member, tick);
    past.memberJoined();
  }
}
