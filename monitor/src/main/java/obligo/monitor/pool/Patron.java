package obligo.monitor.pool;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import obligo.model.Event;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.letters.Asker;
import obligo.monitor.letters.Conversation;
import obligo.monitor.logic.EpochSet;
import org.jspecify.annotations.Nullable;

/** An owner's side of one pool: its obligations there, and the stand-ins that the roll allows. */
final class Patron implements Conversation.Topic {
  final long ticket;
  final Share share;
  final Asker asker;
  private final Roll roll;

  /** By lane. */
  private final @Nullable StandIn[] standIns;

  /** Since when the hub has been silent. */
  long silentFromMs = Long.MAX_VALUE;

  Patron(long ticket, Share share, Asker asker) {
    this.ticket = ticket;
    this.share = share;
    this.asker = asker;
    this.roll = new Roll(share.members().size());
    this.standIns = new StandIn[share.lanes()];
  }

  /** One that can answer for this trigger from the epoch {@code first} on, if there is one. */
  @Nullable StandIn standIn(Event trigger, long first, Spans spans) {
    StandIn standIn = standIns[share.laneOf(trigger)];
    boolean passed = hasPassed(first + share.subject().lookBack, spans);
    return standIn != null && first >= standIn.from() && !passed ? standIn : null;
  }

  boolean hasPassed(long triggerEpoch, Spans spans) {
    return triggerEpoch < roll.level() - spans.asked();
  }

  @Override
  public boolean hasNote() {
    return asker.hasLetter();
  }

  @Override
  public byte[] writeNote() {
    BitWriter out = new BitWriter();
    for (Event trigger : asker.write(out)) {
      out.write(share.laneOf(trigger), share.laneBits());
    }
    return new Note.Letter(ticket, out.finish()).encode();
  }

  /** True if any stand-in has been dissolved. */
  boolean read(byte[] letter) {
    BitReader in = new BitReader(letter);
    asker.read(in);
    BitSet renewed = roll.readNews(in);
    boolean dissolved = false;
    for (int lane = 0; lane < standIns.length; lane++) {
      if (share.subject().isAtGroup() ? !renewed.isEmpty() : renewed.get(lane)) {
        dissolved |= dissolve(lane);
        standIns[lane] = share.subject().isAtGroup() ? standInForGroup() : standInForMember(lane);
      }
      StandIn standIn = standIns[lane];
      if (standIn != null && standIn.isGroup()) {
        standIn.advance(roll.mark(), gapsOfGroup());
      } else if (standIn != null) {
        standIn.advance(roll.line(lane).mark(), roll.line(lane).gaps);
      }
    }
    return dissolved;
  }

  void dissolve() {
    asker.dissolve();
    for (int lane = 0; lane < standIns.length; lane++) {
      dissolve(lane);
    }
  }

  private boolean dissolve(int lane) {
    StandIn standIn = standIns[lane];
    if (standIn != null) {
      standIn.dissolve();
    }
    return standIn != null;
  }

  private @Nullable StandIn standInForMember(int member) {
    Roll.Line line = roll.line(member);
    return line.isIn() ? StandIn.forMember(share.members().get(member), asker, line.from) : null;
  }

  private @Nullable StandIn standInForGroup() {
    List<Integer> leftOut = new ArrayList<>();
    long from = 0;
    for (int member = 0; member < roll.size(); member++) {
      if (roll.line(member).isIn()) {
        from = Math.max(from, roll.line(member).from);
      } else {
        leftOut.add(share.members().get(member));
      }
    }
    return leftOut.size() == roll.size() ? null : StandIn.forGroup(leftOut, asker, from);
  }

  /** An epoch is a gap of the group only once it is over at all its members. */
  private EpochSet gapsOfGroup() {
    EpochSet gaps = EpochSet.NONE;
    for (int member = 0; member < roll.size(); member++) {
      gaps = roll.line(member).isIn() ? gaps.union(roll.line(member).gaps) : gaps;
    }
    return gaps.intersection(EpochSet.of(0, Math.min(FOREVER, roll.mark() + 1)));
  }
}
