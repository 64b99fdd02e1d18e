package obligo.storage.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import obligo.formats.ByteWriter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets this replica start without its {@link Floor}, as after a reboot, while another seat is
 * absent. It pledges to the third, the witness, to exchange no entry or vote with the absent one,
 * and says how far it is. That stands for the absent one's answer at its next {@link
 * RecoveryBarrier}. The model is control/models/pledge.pml.
 */
final class Pledger {
  /** Only the witness can release a pledge, so none is made for an absence that soon passes. */
  private static final Duration LONG_ABSENCE = Duration.ofSeconds(10);

  /** The same if the floor outlasts the process, so that a mere restart needs no pledge. */
  private static final Duration LONG_ABSENCE_WITH_A_FLOOR = Duration.ofMinutes(1);

  private static final Duration REVIEW_EVERY = Duration.ofMillis(500);
  private static final Logger LOG = LoggerFactory.getLogger(Pledger.class);

  private record Pledge(int absent, int witness, Standing standing) {}

  private final Peers peers;
  private final HeldPledges held;
  private final Supplier<Optional<Member>> member;
  private final Set<Integer> beingAsked = ConcurrentHashMap.newKeySet();
  private final Set<Integer> ticketsDue = ConcurrentHashMap.newKeySet();
  private final Set<Integer> withoutPulse = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> absentSinceNanos = new ConcurrentHashMap<>();
  private volatile @Nullable Pledge pledge;
  private volatile boolean isWitnessGivenUp;
  private volatile boolean awaitsRelease;
  private long ticket;
  private long reviewedNanos = System.nanoTime();

  Pledger(Peers peers, HeldPledges held, Supplier<Optional<Member>> member) {
    this.peers = peers;
    this.held = held;
    this.member = member;
  }

  /** Asks both others if one may be absent. It does not wait for them. */
  void review(boolean oneSeemsAbsent) {
    for (int seat : peers.others()) {
      if (ticketsDue.remove(seat) || held.takeStartOf(seat)) {
        Thread.startVirtualThread(() -> renewTicket(seat));
      }
    }
    boolean isDue = System.nanoTime() - reviewedNanos > REVIEW_EVERY.toNanos();
    if (isDue
        && (oneSeemsAbsent
            || peers.others().stream().anyMatch(held::has)
            || pledge != null
            || !absentSinceNanos.isEmpty())) {
      reviewedNanos = System.nanoTime();
      peers.others().forEach(this::lookAt);
    }
  }

  /** Makes, renews or withdraws a pledge about that seat, as its answer or its silence requires. */
  void lookAt(int seat) {
    if (beingAsked.add(seat)) {
      Thread.startVirtualThread(
          () -> {
            try {
              look(seat);
            } catch (IOException | RuntimeException e) {
              LOG.debug("{} will look at seat {} again", peers, seat, e);
            } finally {
              beingAsked.remove(seat);
            }
          });
    }
  }

  /**
   * One that has just come back has a backlog of requests, and is slow to give its standing. So its
   * absence ends with its first pulse, and begins anew if that is all it gives, as with a hung
   * disk.
   */
  private void look(int seat) throws IOException {
    long askedNanos = System.nanoTime();
    boolean hasPulse = hasPulse(seat);
    if (!hasPulse) {
      withoutPulse.add(seat);
    }
    if (hasPulse && (withoutPulse.remove(seat) || answers(seat))) {
      absentSinceNanos.remove(seat);
      withdraw(seat);
    } else if (System.nanoTime() - absentSinceNanos.computeIfAbsent(seat, _ -> askedNanos)
            > (peers.floor().outlastsTheProcess() ? LONG_ABSENCE_WITH_A_FLOOR : LONG_ABSENCE)
                .toNanos()
        || peers.shuns(seat)
        || (!hasPulse && held.has(peers.thirdSeat(seat)))) {
      make(seat);
    }
  }

  private boolean hasPulse(int seat) {
    try {
      var _ = peers.detector().ask(seat);
      return true;
    } catch (IOException _) {
      // Its silence is the answer.
      return false;
    }
  }

  /**
   * Must succeed before that seat's answer counts at a barrier. A pledge that it holds binds again.
   */
  synchronized void recall(int witness) throws IOException {
    if (peers.floor().awaitsTheWordOf(witness)) {
      askForTicket(witness);
    }
    ask(witness, out -> out.writeVarint(HeldPledges.RECALL))
        .ifPresent(
            standing -> {
              int absent = peers.thirdSeat(witness);
              peers.shun(absent);
              peers.floor().forgetTicketAt(absent);
              pledge = new Pledge(absent, witness, standing);
            });
  }

  private void renewTicket(int witness) {
    try {
      // One that has died again must not hold up a pledge or a recall.
      var _ = peers.detector().ask(witness);
      askForTicket(witness);
    } catch (IOException e) {
      LOG.debug("{} will ask seat {} for its ticket again", peers, witness, e);
      ticketsDue.add(witness);
    }
  }

  private synchronized void askForTicket(int witness) throws IOException {
    var _ =
        ask(
            witness,
            out -> {
              out.writeVarint(HeldPledges.MAKE);
              out.writeVarint(0);
            });
  }

  /**
   * A floor under all that this replica has done with that seat, if it has pledged to do no more.
   */
  Optional<Standing> floorWith(int seat) {
    return Optional.ofNullable(pledge).filter(it -> it.absent == seat).map(Pledge::standing);
  }

  /** The operator's word that a seat is gone for good, and so is any pledge that it held. */
  void giveUpOn(int seat) {
    Pledge made = pledge;
    if (made != null && made.witness == seat) {
      isWitnessGivenUp = true;
    }
  }

  /** What to tell an operator if the absent seat is back, and the witness has gone. */
  Optional<String> explanation() {
    var names = peers.group().seats();
    return Optional.ofNullable(pledge)
        .filter(_ -> awaitsRelease)
        .map(
            it ->
                "%s was long absent, and can rejoin only once %s answers. Start that or, if its machine is gone for good, run './obligo replace'"
                    .formatted(names.get(it.absent), names.get(it.witness)));
  }

  private boolean answers(int seat) {
    try {
      var _ = Standing.ask(peers, seat);
      return true;
    } catch (IOException _) {
      // Its silence is the answer.
      return false;
    }
  }

  private void make(int absent) throws IOException {
    int witness = peers.thirdSeat(absent);
    // One that is cut off from both must be free to go on with whichever it reaches first.
    if (!answers(witness)) {
      absentSinceNanos.clear();
      return;
    }
    synchronized (this) {
      if (pledge == null) {
        member.get().ifPresent(running -> bind(running, absent, witness));
      }
      Pledge made = pledge;
      if (made != null && made.absent == absent) {
        awaitsRelease = false;
        isWitnessGivenUp = false;
        Consumer<ByteWriter> request =
            out -> {
              out.writeVarint(HeldPledges.MAKE);
              out.writeVarint(ticket);
              made.standing.write(out);
            };
        if (ask(witness, request).isEmpty()) {
          // That answer has brought the present ticket.
          var _ = ask(witness, request);
        }
      }
    }
  }

  private void bind(Member running, int absent, int witness) {
    peers.shun(absent);
    try {
      // Under the lock no request of the absent one is still being answered.
      synchronized (running.receiving()) {
        Standing own = running.standing(false);
        if (running.isHealthy()
            && running.barrier().covers(own.last())
            && running.barrier().mayFollow(own.term())
            && member.get().equals(Optional.of(running))) {
          peers.floor().forgetTicketAt(absent);
          pledge = new Pledge(absent, witness, Standing.floor(own.term(), own.last()));
          LOG.info(
              "{} goes on without seat {}, until seat {} knows that it is back",
              peers,
              absent,
              witness);
        }
      }
    } finally {
      if (pledge == null) {
        peers.shunNobody();
      }
    }
  }

  private void withdraw(int returned) throws IOException {
    if (!peers.shuns(returned)) {
      return;
    }
    synchronized (this) {
      Pledge made = pledge;
      if (made == null || made.absent != returned) {
        return;
      }
      try {
        var _ = ask(made.witness, out -> out.writeVarint(HeldPledges.WITHDRAW));
      } catch (IOException e) {
        if (!isWitnessGivenUp) {
          awaitsRelease = true;
          throw e;
        }
      }
      pledge = null;
      awaitsRelease = false;
      isWitnessGivenUp = false;
      peers.shunNobody();
      ticketsDue.add(returned);
      LOG.info("{} goes on with seat {} again", peers, returned);
    }
  }

  /** Gives the pledge that the witness then holds. */
  private Optional<Standing> ask(int witness, Consumer<ByteWriter> request) throws IOException {
    return peers.ask(
        witness,
        Peers.Call.PLEDGE,
        request,
        reply -> {
          ticket = reply.readVarint();
          if (!peers.shuns(witness)) {
            peers.floor().noteTicketAt(witness, ticket);
          }
          return reply.readBool() ? Optional.of(Standing.read(reply)) : Optional.empty();
        });
  }
}
