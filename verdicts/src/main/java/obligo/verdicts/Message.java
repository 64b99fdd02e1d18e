package obligo.verdicts;

import obligo.control.ChainMark;
import obligo.control.ControlAnswer;
import obligo.control.PartitionStanding;
import obligo.control.RuleVersion;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Rulebook;
import obligo.model.Epochs;
import obligo.verdicts.shelf.ShelfKey;
import obligo.verdicts.shelf.ShelfStanding;

/**
 * The messages between a {@link VerdictProducer}, a {@link VerdictLogServer} and a {@link
 * VerdictStateMachine}. Each may be delivered more than once, and then has no further effect.
 */
sealed interface Message {
  /** A message that a log server accepts from an owner. */
  sealed interface FromOwner extends Message {}

  /** The newest version of the rules that a sender has, by its number and its id. */
  record Known(int version, long id) {
    static Known in(Rulebook rulebook) {
      return new Known(rulebook.version(), rulebook.id());
    }

    static Known read(ByteReader in) {
      return new Known(in.readInt(), in.readLong());
    }

    void write(ByteWriter out) {
      out.writeVarint(version);
      out.writeLong(id);
    }
  }

  /** Asks for the lease, and for the snapshot of the pending set from {@code offset} on. */
  record Request(long term, long nonce, long rulesHash, Known known, int offset)
      implements FromOwner {}

  /**
   * A piece of a lease's stream, in which each record follows its length.
   *
   * @param followsAck whether all before it has been acknowledged. A log that lacks any of that has
   *     lost what it had committed
   * @param digest the {@link StreamDigest} of all before it
   */
  record Segment(long fencingToken, long offset, boolean followsAck, int digest, byte[] bytes)
      implements FromOwner {}

  /**
   * Grants the lease, and carries one chunk of the pending set. The whole has {@code total} bytes,
   * and must be read under this version of the rules.
   */
  record Grant(long nonce, long fencingToken, int version, int total, int offset, byte[] bytes)
      implements Message {}

  /** The owner is waiting for its acknowledgements, so for a while none should be held back. */
  record AckRequest() implements FromOwner {}

  /**
   * The stream is committed up to here.
   *
   * @param windowBytes how much the records after that may add to the pending set
   * @param isShort whether that should be kept for instances that have a deadline
   */
  record Ack(long fencingToken, long offset, long windowBytes, boolean isShort, ShelfStanding shelf)
      implements Message {
    Ack(long fencingToken, long offset, long windowBytes, boolean isShort) {
      this(fencingToken, offset, windowBytes, isShort, ShelfStanding.NONE);
    }
  }

  /** The partition's disks have less than their reserve free. This is never logged. */
  record DiskShort() implements Message {}

  /** An owner whose store lacks some of its shelved instances asks for those from a key on. */
  record ShelfQuery(long fencingToken, ShelfKey from) implements FromOwner {}

  /** The first of them, as a written {@code InstanceList}. It is empty if there are none. */
  record ShelfPage(long fencingToken, ShelfKey from, byte[] instances) implements Message {}

  /** The leases up to this fencing token have ended. */
  record Fenced(long fencingToken, String reason) implements Message {}

  /** A later monitor has the lease, which it asked for with this term. */
  record Denied(long nonce, long term) implements Message {}

  /** The monitor was started with files that the log does not agree with. */
  record Refused(long nonce, String reason) implements Message {}

  /**
   * A new log server's first message. It gets a {@link Holder} for each lease, and every version.
   * The first of all puts the partition under the control log.
   */
  record Begin() implements Message {}

  record Holder(long fencingToken) implements Message {}

  /** Asks a node for a {@link LeaseCheck}. */
  record LeaseQuery() implements Message {}

  /**
   * What the holder of a lease has had from the log. One that lacks any of it has been restored.
   */
  record LeaseCheck(long fencingToken, long acknowledged, Known known) implements FromOwner {}

  /** The state machine's answer to a {@link LeaseCheck}, unless that is {@link Fenced}. */
  record LeaseStands() implements Message {}

  /** The holder of a lease has a peer that knows a later token, and so will not listen to it. */
  record Superseded(long fencingToken, long later) implements FromOwner {}

  /** An owner has declared the epochs before this one, and will want them logged. */
  record Reach(long end) implements FromOwner {}

  /** Asks an owner which versions it has. */
  record VersionQuery() implements Message {}

  /** The holder of this lease has the versions up to this one. */
  record VersionAck(long fencingToken, int version) implements FromOwner {}

  /**
   * A version that is in the log, with the bytes of its {@code Amendment}.
   *
   * @param attempt the one that made it at format level 1, or 0
   * @param isAdopted see {@link Rulebook.Version}
   */
  record Version(int number, long notice, long start, byte[] text, int attempt, boolean isAdopted)
      implements Message {
    static Version of(RuleVersion made) {
      return new Version(
          made.number(), made.notice(), made.start(), made.text(), 0, made.isAdopted());
    }

    RuleVersion content() {
      return new RuleVersion(number, notice, start, text, isAdopted);
    }

    /** See {@link RuleVersion#addTo}. */
    Rulebook addTo(Rulebook book) {
      return content().addTo(book);
    }

    Version adoptedIf(boolean wasLost) {
      return new Version(number, notice, start, text, attempt, wasLost);
    }
  }

  /**
   * Tells a partition that the rules are about to be changed. At format level 2 it then gave back
   * the part of its grant that lay more than {@code margin} epochs beyond {@code reached}.
   */
  record ExpectChange(ChainMark grant, long reached, int margin) implements Message {
    /** It gives nothing back. */
    ExpectChange(ChainMark grant, long reached) {
      this(grant, reached, Integer.MAX_VALUE);
    }
  }

  /** What the control log has said to this partition. */
  record FromControl(ControlAnswer.Terms terms) implements Message {}

  /**
   * Ends the reply to each command.
   *
   * @param haltReason empty, unless the partition has found that it has lost commands
   */
  record Standing(PartitionStanding standing, String haltReason) implements Message {}

  record OfLevelOne(LevelOneMessage message) implements Message {}

  /** A message from or for an owner. A command, and its reply, is a sequence of envelopes. */
  record Envelope(int owner, int replica, Message message) {
    void write(ByteWriter out) {
      out.writeVarint(owner);
      out.writeVarint(replica);
      message.write(out);
    }

    static Envelope read(ByteReader in) {
      return new Envelope(in.readInt(), in.readInt(), Message.read(in));
    }
  }

  default byte[] toBytes() {
    var out = new ByteWriter();
    write(out);
    return out.toByteArray();
  }

  static Message parse(byte[] bytes) {
    var in = new ByteReader(bytes);
    Message message = read(in);
    in.expectEnd();
    return message;
  }

  private void write(ByteWriter out) {
    switch (this) {
      case Request(long term, long nonce, long rulesHash, Known known, int offset) -> {
        out.writeByte(0);
        out.writeZigzag(term);
        out.writeLong(nonce);
        out.writeLong(rulesHash);
        known.write(out);
        out.writeVarint(offset);
      }
      case Segment(
              long fencingToken,
              long offset,
              boolean followsAck,
              int digest,
              byte[] bytes) -> {
        out.writeByte(followsAck ? 16 : 1);
        out.writeVarint(fencingToken);
        out.writeVarint(offset);
        out.writeVarint(digest);
        out.writeBytes(bytes);
      }
      case Grant(
              long nonce,
              long fencingToken,
              int version,
              int total,
              int offset,
              byte[] bytes) -> {
        out.writeByte(2);
        out.writeLong(nonce);
        out.writeVarint(fencingToken);
        out.writeVarint(version);
        out.writeVarint(total);
        out.writeVarint(offset);
        out.writeBytes(bytes);
      }
      case Ack ack when ack.shelf.equals(ShelfStanding.NONE) ->
          write(out, ack.isShort ? 32 : 3, ack.fencingToken, ack.offset, ack.windowBytes);
      case Ack ack -> {
        write(out, ack.isShort ? 49 : 48, ack.fencingToken, ack.offset, ack.windowBytes);
        ack.shelf.first().write(out);
        out.writeVarint(ack.shelf.dropped());
      }
      case ShelfQuery(long fencingToken, ShelfKey from) -> {
        write(out, 50, fencingToken);
        from.write(out);
      }
      case ShelfPage(long fencingToken, ShelfKey from, byte[] instances) -> {
        write(out, 51, fencingToken);
        from.write(out);
        out.writeBytes(instances);
      }
      case Fenced(long fencingToken, String reason) -> {
        out.writeByte(4);
        out.writeVarint(fencingToken);
        out.writeText(reason);
      }
      case Denied(long nonce, long term) -> {
        out.writeByte(5);
        out.writeLong(nonce);
        out.writeLong(term);
      }
      case Refused(long nonce, String reason) -> {
        out.writeByte(6);
        out.writeLong(nonce);
        out.writeText(reason);
      }
      case AckRequest() -> out.writeByte(17);
      case Begin() -> out.writeByte(33);
      case DiskShort() -> out.writeByte(60);
      case Holder(long fencingToken) -> {
        out.writeByte(8);
        out.writeVarint(fencingToken);
      }
      case VersionQuery() -> out.writeByte(9);
      case VersionAck(long fencingToken, int version) -> write(out, 10, fencingToken, version);
      case Version version -> {
        out.writeByte(11);
        writeVersion(out, version);
      }
      case LeaseQuery() -> out.writeByte(20);
      case LeaseCheck(long fencingToken, long acknowledged, Known known) -> {
        write(out, 21, fencingToken, acknowledged);
        known.write(out);
      }
      case LeaseStands() -> out.writeByte(22);
      case Superseded(long fencingToken, long later) -> write(out, 28, fencingToken, later);
      case Reach(long end) -> write(out, 29, end);
      case ExpectChange(ChainMark grant, long reached, int margin) -> {
        out.writeByte(34);
        grant.write(out);
        out.writeVarint(reached);
        out.writeVarint(margin);
      }
      case FromControl(ControlAnswer.Terms terms) -> {
        out.writeByte(35);
        terms.write(out);
      }
      case Standing(PartitionStanding standing, String haltReason) -> {
        out.writeByte(36);
        standing.write(out);
        out.writeText(haltReason);
      }
      case OfLevelOne(LevelOneMessage old) -> LevelOneMessage.write(old, out);
    }
  }

  static void write(ByteWriter out, int kind, long... numbers) {
    out.writeByte(kind);
    for (long number : numbers) {
      out.writeVarint(number);
    }
  }

  static void writeVersion(ByteWriter out, Version version) {
    out.writeVarint(version.number);
    out.writeVarint(version.notice);
    out.writeVarint(version.start);
    out.writeBytes(version.text);
    out.writeVarint(version.attempt);
    out.writeBool(version.isAdopted);
  }

  /** Leaves room for the leases that follow. */
  private static long readToken(ByteReader in) {
    return in.readAtMost(Long.MAX_VALUE / 2);
  }

  static long readEpoch(ByteReader in) {
    return in.readAtMost(Epochs.FOREVER);
  }

  static Version readVersion(ByteReader in) {
    return new Version(
        in.readInt(), readEpoch(in), readEpoch(in), in.readBytes(), in.readInt(), in.readBool());
  }

  private static Segment readSegment(ByteReader in, boolean followsAck) {
    return new Segment(
        readToken(in),
        in.readAtMost(Long.MAX_VALUE / 2),
        followsAck,
        in.readBelow(StreamDigest.MODULUS),
        in.readBytes());
  }

  private static Ack readAck(ByteReader in, boolean isShort, boolean hasShelf) {
    return new Ack(
        readToken(in),
        in.readAtMost(Long.MAX_VALUE / 2),
        in.readAtMost(Long.MAX_VALUE),
        isShort,
        hasShelf
            ? new ShelfStanding(ShelfKey.read(in), in.readAtMost(Long.MAX_VALUE))
            : ShelfStanding.NONE);
  }

  private static Message read(ByteReader in) {
    int kind = in.readByte();
    return switch (kind) {
      case 0 ->
          new Request(in.readZigzag(), in.readLong(), in.readLong(), Known.read(in), in.readInt());
      case 1 -> readSegment(in, false);
      case 2 ->
          new Grant(
              in.readLong(),
              readToken(in),
              in.readInt(),
              in.readInt(),
              in.readInt(),
              in.readBytes());
      case 3 -> readAck(in, false, false);
      case 4 -> new Fenced(readToken(in), in.readText());
      case 5 -> new Denied(in.readLong(), in.readLong());
      case 6 -> new Refused(in.readLong(), in.readText());
      case 8 -> new Holder(readToken(in));
      case 9 -> new VersionQuery();
      case 10 -> new VersionAck(readToken(in), in.readInt());
      case 11 -> readVersion(in);
      case 16 -> readSegment(in, true);
      case 17 -> new AckRequest();
      case 20 -> new LeaseQuery();
      case 21 -> new LeaseCheck(readToken(in), in.readVarint(), Known.read(in));
      case 22 -> new LeaseStands();
      case 28 -> new Superseded(readToken(in), readToken(in));
      case 29 -> new Reach(readEpoch(in));
      case 32 -> readAck(in, true, false);
      case 33 -> new Begin();
      case 34 -> new ExpectChange(ChainMark.read(in), readEpoch(in), in.readInt());
      case 35 -> new FromControl(ControlAnswer.Terms.read(in));
      case 36 -> new Standing(PartitionStanding.read(in), in.readText());
      case 48, 49 -> readAck(in, kind == 49, true);
      case 50 -> new ShelfQuery(readToken(in), ShelfKey.read(in));
      case 51 -> new ShelfPage(readToken(in), ShelfKey.read(in), in.readBytes());
      case 60 -> new DiskShort();
      default -> new OfLevelOne(LevelOneMessage.read(kind, in));
    };
  }
}
