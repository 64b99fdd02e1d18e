package obligo.protocol;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What two nodes say about <b>lasting obligations</b>, which both keep in their state stores. They
 * are asked once, in the order of their instances, and outlive the session. So a new session costs
 * one {@link Cursor}, however many are open.
 */
public sealed interface Lasting extends Frame {
  /**
   * How far one node, or each member of a {@link Share}, has answered: for every instance before
   * {@code end}, the owner has each match that it needs and each gap, through an epoch.
   *
   * @param mark the settler's number for the last batch that this includes, or {@link #NO_MARK}. A
   *     store that is lost or old does not know it
   * @param leftOut members that were away. Nothing is known of each for the instances from this one
   *     on
   */
  record Cursor(long mark, InstanceId end, Frontier through, Map<Integer, InstanceId> leftOut) {
    public static final long NO_MARK = 0;

    public Cursor(long mark, InstanceId end, Frontier through) {
      this(mark, end, through, Map.of());
    }

    /** No member is left out for the instances before this one. */
    public InstanceId endOfTheWhole() {
      return leftOut.isEmpty() ? end : Collections.min(leftOut.values());
    }
  }

  /** Says whose an obligation is. The slot is the owner's stored number for its name. */
  record Tag(InstanceId instance, int slot) {}

  /**
   * One part of the keys of a large group, as a {@link Feed} divides them. Two members are its
   * <b>keepers</b>. Each stores its obligations and answers for all, so that either may be away.
   *
   * <p>Stores hold shares and rely on their keepers, so neither may ever change.
   *
   * @param members in ascending order
   * @param parts a power of two
   * @param copy which of the keepers is meant
   */
  record Share(List<Integer> members, int part, int parts, int copy) {
    public static final int COPIES = 2;

    /** Before format level 8, every group had so many. */
    public static final int MOST_PARTS = 8;

    public int keeper() {
      long first = members.hashCode() + (long) part * members.size() / parts;
      return members.get(
          Math.floorMod(first + (long) copy * members.size() / COPIES, members.size()));
    }

    public int[] nodes() {
      return members.stream().mapToInt(node -> node).toArray();
    }

    public void write(ByteWriter out) {
      out.writeVarint(members.size());
      members.forEach(out::writeVarint);
      out.writeVarint(parts == MOST_PARTS ? part : MOST_PARTS - 1 + parts + part);
      out.writeVarint(copy);
    }

    public static Share read(ByteReader in) {
      List<Integer> members = new ArrayList<>();
      for (int left = in.readCount(); left > 0; left--) {
        members.add(in.readInt());
      }
      if (members.size() < 2 || !members.stream().distinct().sorted().toList().equals(members)) {
        throw in.bad("a share's members are too few, or out of order");
      }
      int code = in.readBelow(2 * MOST_PARTS - 1);
      int parts = code < MOST_PARTS ? MOST_PARTS : Integer.highestOneBit(code - MOST_PARTS + 1);
      int part = code < MOST_PARTS ? code : code - MOST_PARTS + 1 - parts;
      return new Share(List.copyOf(members), part, parts, in.readBelow(COPIES));
    }
  }

  /** A frame about the share that has this number at the owner. Any other is about the settler. */
  record OfShare(int number, Lasting frame) implements Lasting {}

  /** A keeper asks a member where a new cursor can begin. */
  record HowFar() implements Lasting {}

  /** The reply: the last epoch that the member has ended. */
  record SoFar(long epoch) implements Lasting {}

  /**
   * A keeper tells a member which keys to send in the {@link Feed}s that name this filter: those
   * whose first bits are among the cells. It sends no other change until the member has replied.
   *
   * @param cells in ascending order
   */
  record Filter(int number, Change change, IntList cells) implements Lasting {
    public static final int CELL_BITS = 24;

    /** Their ordinals are sent. */
    public enum Change {
      ADD,
      REPLACE,
      /** All keys are wanted, as they are before a session's first filter. */
      DROP
    }
  }

  /**
   * The reply.
   *
   * @param epoch the last that the member may have fed without the change
   * @param withheld how many keys it has left out since its last reply
   */
  record Filtering(int number, long epoch, long withheld) implements Lasting {}

  /** From an owner, and only after {@link Resumed} unless it is {@link Resume}. */
  sealed interface ToSettler extends Lasting {}

  sealed interface ToOwner extends Lasting {}

  /** Asks for answers to go on from the owner's cursor. */
  record Resume(Cursor cursor, @Nullable Share share) implements ToSettler {}

  /** The owner has no stored instance left. It wants no answer, and no row kept. */
  record Rest() implements ToSettler {}

  /** If the settler has not {@code kept} what the cursor rests on, all must be asked again. */
  record Resumed(boolean kept, long mark) implements ToOwner {}

  /**
   * The obligations of the next instances, with a tag for each row. Of a row that has {@linkplain
   * Obligations#prefixBits a prefix}, the settler stores no more, and the owner verifies the
   * matches.
   *
   * @param isRepeated whether some have had answers, from a store that has since been lost
   */
  record Keep(Obligations obligations, List<Tag> tags, boolean isRepeated) implements ToSettler {
    /** In a batch that {@linkplain Obligations#takesTotals takes totals}, only marked rows do. */
    public boolean takesTotals(int row) {
      return obligations.takesTotals() && obligations.isDueAtEnd(row) && !obligations.needsAny(row);
    }
  }

  /** Ends obligations before their last epochs, since the log has their instances' verdicts. */
  record Release(Obligations obligations, List<Tag> tags) implements ToSettler {}

  /** The next batch, and all later ones, will be included without this member, which is away. */
  record LeftOut(int member) implements ToOwner {}

  /** All that are left out can be reached again, so the owner should ask again what they missed. */
  record Back() implements ToOwner {}

  /** The settler has saved the oldest {@link Release} that it has not answered. */
  record Released() implements ToOwner {}

  /**
   * The owner's store has all answers this far, so no successor will need them.
   *
   * @param open how many of its instances the owner has stored, for all sources together
   */
  record Saved(InstanceId end, Frontier through, long open) implements ToSettler {}

  /**
   * The owner's next deadlines. Silence before them decides nothing, and is told only rarely. Until
   * a session has had this frame, all silence is told.
   *
   * @param ofAll silence matters once all nodes have reached this epoch
   * @param ofAny that of each single member matters from this epoch on
   */
  record Due(long ofAll, long ofAny) implements ToSettler {}

  /** A match of a prefix may have been false, so no row may go for a match that was sent so far. */
  record Mistaken() implements ToSettler {}

  /**
   * Rows whose windows begin in this epoch or later may come as prefixes, while they are recent.
   */
  record TakesPrefixes(long from) implements ToOwner {}

  /** A keeper cannot search the past of a prefix. The owner must resume, and send whole keys. */
  record NeedsWholeKeys() implements ToOwner {}

  /** A keeper has too much to do, so the owner should spread new instances over so many parts. */
  record Divide(int parts) implements ToOwner {}

  /** The owner has taken news of this weight out of its inbox, so as much more may be sent. */
  record Taken(int weight) implements ToSettler {}

  /**
   * Moves the cursor. The matches name places in {@code tags}. Those of an epoch that has very many
   * come <b>ahead</b> of the cursor, and may come again until it has passed them. An obligation's
   * matches of one node come in order, and its events of one epoch in one frame.
   *
   * @param mark unless it is {@link Cursor#NO_MARK}, the cursor now includes more of the oldest
   *     {@link Keep} that it lacks
   * @param included how many more of its rows, whose past these answers hold
   * @param witnesses for each tag, the {@linkplain Matches#witnessOf witness} of the key that its
   *     matches had, or {@link Matches#NO_WITNESS} if its row has the whole key
   */
  record News(
      long mark,
      int included,
      Frontier through,
      Answers answers,
      List<Tag> tags,
      LongList witnesses)
      implements ToOwner {}
}
