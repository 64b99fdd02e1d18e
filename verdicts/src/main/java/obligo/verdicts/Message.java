package obligo.verdicts;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Rulebook;
import obligo.model.Epochs;
import org.jspecify.annotations.Nullable;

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

    private static Known read(ByteReader in) {
      return new Known(in.readInt(), in.readLong());
    }

    private void write(ByteWriter out) {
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
  record Ack(long fencingToken, long offset, long windowBytes, boolean isShort)
      implements Message {}

  /** The leases up to this fencing token have ended. */
  record Fenced(long fencingToken, String reason) implements Message {}

  /** A later monitor has the lease. */
  record Denied(long nonce) implements Message {}

  /** The monitor was started with files that the log does not agree with. */
  record Refused(long nonce, String reason) implements Message {}

  /** A new log server asks who has leases, and gets a {@link Holder} for each. */
  record ListLeases() implements Message {}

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

  /** The next leases skip a random number of tokens, since a restore may have undone those. */
  record SkipTokens(long nonce) implements Message {}

  /** A hub that has just started asks another whether it has more versions than this. */
  record Compare(long nonce, int version) implements Message {}

  /**
   * The answer to a {@link Compare}.
   *
   * @param common the last version that both have by number, with the id that it has here
   * @param next the version after that, if there is one here and it may be sent now
   */
  record Comparison(Compare asked, ChangeStatus status, Known common, @Nullable Version next)
      implements Message {}

  /** Adds a version that another partition has, and that this one has lost in a restore. */
  record Adopt(Version version) implements Message {}

  /** The state machine cannot adopt a version, since it has logged epochs that belong to it. */
  record CannotAdopt(int version) implements Message {}

  /** An owner has declared the epochs before this one, and will want them logged. */
  record Reach(long end) implements FromOwner {}

  /**
   * The version after this one will not have its notice before this epoch. A hub asks its state
   * machine to promise so, and then tells the other hubs.
   *
   * @param wanted how far the sender asks the receiver to promise, or 0
   */
  record Promise(Known version, long epoch, long wanted) implements Message {}

  /** Every partition has made that promise, so the epochs before this one may be logged. */
  record Advance(Known version, long epoch) implements Message {}

  /** Asks an owner which versions it has, or another hub to ask its owners if they are idle. */
  record VersionQuery() implements Message {}

  /** The holder of this lease has the versions up to this one. */
  record VersionAck(long fencingToken, int version) implements FromOwner {}

  /**
   * A version that is in the log, with the bytes of its {@code Amendment}.
   *
   * @param attempt the one that made it
   * @param isAdopted see {@link Rulebook.Version}
   */
  record Version(int number, long notice, long start, byte[] text, int attempt, boolean isAdopted)
      implements Message {
    Version(int number, long notice, long start, byte[] text, int attempt) {
      this(number, notice, start, text, attempt, false);
    }

    Version adoptedIf(boolean wasLost) {
      return new Version(number, notice, start, text, attempt, wasLost);
    }
  }

  /**
   * What the {@link RuleChangeCoordinator} asks of a partition, which answers with its {@link
   * ChangeStatus}.
   */
  sealed interface ChangeRequest extends Message {
    int attempt();
  }

  /**
   * Asks a partition at this version to name a limit, and to hold back the records that go beyond
   * it.
   *
   * @param margin how many epochs beyond its furthest owner the limit lies; 0 for an idle partition
   * @param abandons whether the change abandons rules, so that all records must be held back
   */
  record Prepare(int attempt, int version, int margin, boolean abandons) implements ChangeRequest {}

  /** The attempt has made this version. */
  record Commit(int attempt, Version version) implements ChangeRequest {}

  /** The attempt is over, and the log is at this version. */
  record Finish(int attempt, int version) implements ChangeRequest {}

  /**
   * A partition's state in the change of rules.
   *
   * @param attempt the last attempt that it has heard of
   * @param limit while that attempt is open, the first epoch that it will not log; otherwise {@code
   *     FOREVER}
   */
  record ChangeStatus(int attempt, int version, long limit) implements Message {
    boolean isOpen() {
      return limit != Epochs.FOREVER;
    }
  }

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
      case Ack(long fencingToken, long offset, long windowBytes, boolean isShort) ->
          write(out, isShort ? 32 : 3, fencingToken, offset, windowBytes);
      case Fenced(long fencingToken, String reason) -> {
        out.writeByte(4);
        out.writeVarint(fencingToken);
        out.writeText(reason);
      }
      case Denied(long nonce) -> {
        out.writeByte(5);
        out.writeLong(nonce);
      }
      case Refused(long nonce, String reason) -> {
        out.writeByte(6);
        out.writeLong(nonce);
        out.writeText(reason);
      }
      case AckRequest() -> out.writeByte(17);
      case ListLeases() -> out.writeByte(7);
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
      case Prepare(int attempt, int version, int margin, boolean abandons) -> {
        write(out, 12, attempt, version, margin);
        out.writeBool(abandons);
      }
      case Commit(int attempt, Version version) -> {
        write(out, 13, attempt);
        writeVersion(out, version);
      }
      case Finish(int attempt, int version) -> write(out, 14, attempt, version);
      case ChangeStatus(int attempt, int version, long limit) ->
          write(out, 15, attempt, version, limit);
      case LeaseQuery() -> out.writeByte(20);
      case LeaseCheck(long fencingToken, long acknowledged, Known known) -> {
        write(out, 21, fencingToken, acknowledged);
        known.write(out);
      }
      case LeaseStands() -> out.writeByte(22);
      case SkipTokens(long nonce) -> {
        out.writeByte(23);
        out.writeLong(nonce);
      }
      case Superseded(long fencingToken, long later) -> write(out, 28, fencingToken, later);
      case Compare(long nonce, int version) -> {
        write(out, 24, version);
        out.writeLong(nonce);
      }
      case Comparison(Compare asked, ChangeStatus status, Known common, Version next) -> {
        write(out, 25, asked.version);
        out.writeLong(asked.nonce);
        out.writeVarint(status.attempt);
        out.writeVarint(status.version);
        out.writeVarint(status.limit);
        common.write(out);
        out.writeBool(next != null);
        if (next != null) {
          writeVersion(out, next);
        }
      }
      case Adopt(Version version) -> {
        out.writeByte(26);
        writeVersion(out, version);
      }
      case CannotAdopt(int version) -> write(out, 27, version);
      case Reach(long end) -> write(out, 29, end);
      case Promise(Known version, long epoch, long wanted) -> {
        write(out, 30);
        version.write(out);
        out.writeVarint(epoch);
        out.writeVarint(wanted);
      }
      case Advance(Known version, long epoch) -> {
        write(out, 31);
        version.write(out);
        out.writeVarint(epoch);
      }
    }
  }

  private static void write(ByteWriter out, int kind, long... numbers) {
    out.writeByte(kind);
    for (long number : numbers) {
      out.writeVarint(number);
    }
  }

  private static void writeVersion(ByteWriter out, Version version) {
    out.writeVarint(version.number);
    out.writeVarint(version.notice);
    out.writeVarint(version.start);
    out.writeBytes(version.text);
    out.writeVarint(version.attempt);
    out.writeBool(version.isAdopted);
  }

  private static Compare readCompare(ByteReader in) {
    int version = in.readInt();
    return new Compare(in.readLong(), version);
  }

  private static ChangeStatus readStatus(ByteReader in) {
    return new ChangeStatus(in.readInt(), in.readInt(), readEpoch(in));
  }

  /** Leaves room for the leases that follow. */
  private static long readToken(ByteReader in) {
    return in.readAtMost(Long.MAX_VALUE / 2);
  }

  private static long readEpoch(ByteReader in) {
    return in.readAtMost(Epochs.FOREVER);
  }

  private static Version readVersion(ByteReader in) {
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

  private static Ack readAck(ByteReader in, boolean isShort) {
    return new Ack(
        readToken(in), in.readAtMost(Long.MAX_VALUE / 2), in.readAtMost(Long.MAX_VALUE), isShort);
  }

  private static Message read(ByteReader in) {
    return switch (in.readByte()) {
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
      case 3 -> readAck(in, false);
      case 4 -> new Fenced(readToken(in), in.readText());
      case 5 -> new Denied(in.readLong());
      case 6 -> new Refused(in.readLong(), in.readText());
      case 7 -> new ListLeases();
      case 8 -> new Holder(readToken(in));
      case 9 -> new VersionQuery();
      case 10 -> new VersionAck(readToken(in), in.readInt());
      case 11 -> readVersion(in);
      case 12 -> new Prepare(in.readInt(), in.readInt(), in.readInt(), in.readBool());
      case 13 -> new Commit(in.readInt(), readVersion(in));
      case 14 -> new Finish(in.readInt(), in.readInt());
      case 15 -> readStatus(in);
      case 16 -> readSegment(in, true);
      case 17 -> new AckRequest();
      case 20 -> new LeaseQuery();
      case 21 -> new LeaseCheck(readToken(in), in.readVarint(), Known.read(in));
      case 22 -> new LeaseStands();
      case 23 -> new SkipTokens(in.readLong());
      case 24 -> readCompare(in);
      case 25 ->
          new Comparison(
              readCompare(in),
              readStatus(in),
              Known.read(in),
              in.readBool() ? readVersion(in) : null);
      case 26 -> new Adopt(readVersion(in));
      case 27 -> new CannotAdopt(in.readInt());
      case 28 -> new Superseded(readToken(in), readToken(in));
      case 29 -> new Reach(readEpoch(in));
      case 30 -> new Promise(Known.read(in), readEpoch(in), readEpoch(in));
      case 31 -> new Advance(Known.read(in), readEpoch(in));
      case 32 -> readAck(in, true);
      default -> throw in.bad("no message about verdicts is of this kind");
    };
  }
}
