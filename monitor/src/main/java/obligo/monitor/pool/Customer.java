package obligo.monitor.pool;

import java.util.List;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.letters.Answerer;
import obligo.monitor.letters.Conversation;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.plan.Plans;
import obligo.monitor.settler.Settling;
import obligo.monitor.settler.Watch;

/**
 * An owner, as a pool serves it. The marks and gaps that its verdicts rest on are those of the
 * roll; the mark in the answers only tells it which fingerprints it may forget.
 */
final class Customer implements Conversation.Topic, Settling {
  final long ticket;
  final Answerer answerer;

  /** For each lane, the obligations since the pool was last weighed. */
  final int[] asked;

  private final Share share;
  private final Members members;
  private final Conversation conversation;
  private final Roll.Told told = new Roll.Told();
  private long ended = -1;

  /** Those of the letter that is being read. */
  private int[] lanes = {};

  Customer(long ticket, Share share, Members members, Conversation conversation) {
    this.ticket = ticket;
    this.share = share;
    this.members = members;
    this.conversation = conversation;
    this.asked = new int[share.lanes()];
    this.answerer = conversation.answererFor(this);
  }

  /** False if the letter asks what the pool cannot answer. */
  boolean read(byte[] letter, Plans plans) {
    BitReader in = new BitReader(letter);
    return answerer.admitIf(
        each -> share.subject().covers(each.question()) && each.first() >= members.oldest(),
        count -> readLanes(count, in),
        plans,
        in);
  }

  void dismiss() {
    answerer.forget();
    conversation.drop(this);
    conversation.tell(new Note.End(ticket).encode());
  }

  @Override
  public boolean hasNote() {
    return answerer.hasLetter() && !members.matcher.isOverloaded();
  }

  @Override
  public byte[] writeNote() {
    ended = Math.max(ended, Math.min(members.roll.mark(), members.roll.level() - 1));
    BitWriter out = new BitWriter();
    answerer.write(out);
    members.roll.writeNews(told, out);
    return new Note.Letter(ticket, out.finish()).encode();
  }

  @Override
  public long admit(List<? extends Watch> watches) {
    for (int i = 0; i < watches.size(); i++) {
      members.matcher.admit(watches.get(i), lanes[i]);
      asked[lanes[i]]++;
    }
    if (!watches.isEmpty()) {
      // A mark speaks for them only from the next letter on.
      answerer.owe(watches.getFirst().asked().anchor());
    }
    return watches.size();
  }

  @Override
  public void withdraw(Watch watch) {
    members.matcher.withdraw(watch);
  }

  @Override
  public long ended() {
    return ended;
  }

  @Override
  public boolean closed() {
    return false;
  }

  @Override
  public long through() {
    return ended;
  }

  @Override
  public EpochSet gaps() {
    return EpochSet.NONE;
  }

  @Override
  public double eventsAnEpoch() {
    return members.eventsAnEpoch();
  }

  private void readLanes(int count, BitReader in) {
    lanes = new int[count];
    for (int i = 0; i < count; i++) {
      lanes[i] = (int) in.read(share.laneBits());
      in.require(lanes[i] < share.lanes());
    }
  }
}
