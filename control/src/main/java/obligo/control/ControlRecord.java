package obligo.control;

import java.util.List;
import java.util.OptionalLong;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;

/** One fact in the control log. {@link ControlState} says when each is legal. */
sealed interface ControlRecord {
  /**
   * The cluster begins to go by its control log. Only the versions of the rules that its partitions
   * had before come earlier.
   *
   * @param incarnation a number that no other control log has, so that none has the marks that
   *     follow
   */
  record Founded(long incarnation, int formatLevel, Roster roster) implements ControlRecord {}

  record RulesChanged(RuleVersion version) implements ControlRecord {}

  /** A partition may log the epochs before the limit: see {@link EpochGrant}. */
  record Granted(int partition, long limit) implements ControlRecord {}

  /** Only format level 2 wrote this: a partition would use its grant only before this epoch. */
  record GivenBack(int partition, long limit) implements ControlRecord {}

  /** A partition has committed so many commands. If it ever has fewer, it has lost some. */
  record Confirmed(int partition, long commands) implements ControlRecord {}

  /** This log has lost records, and takes no more until it is reopened. */
  record Halted(String reason) implements ControlRecord {}

  /** See {@link AcceptedLoss}. */
  record LossAccepted(int partition, long cut, long stamp, OptionalLong readThrough)
      implements ControlRecord {
    LossAccepted(int partition, long cut, long stamp) {
      this(partition, cut, stamp, OptionalLong.empty());
    }
  }

  /**
   * An operator accepts that this log has lost records. It is then founded again.
   *
   * @param stamp see {@link AcceptedLoss}. It is the next incarnation, and the number of this
   *     record
   * @param present no node had ended this epoch by then
   */
  record Reopened(long stamp, long present) implements ControlRecord {}

  /** A partition keeps the grant, and any cut, that it had from the records that were lost. */
  record Inherited(int partition, long limit, ChainMark grant, long cut) implements ControlRecord {}

  /** An operator has declared a site gone for good, with these processes. */
  record SiteLost(String site, List<LostProcess> processes) implements ControlRecord {}

  record JournalEnded(JournalEnd end) implements ControlRecord {}

  /** See {@link ControlState#lanes}. */
  record LanesSet(int lanes) implements ControlRecord {}

  default void write(ByteWriter out) {
    switch (this) {
      case LanesSet(int lanes) -> {
        out.writeByte(16);
        out.writeZigzag(lanes);
      }
      case JournalEnded(JournalEnd end) -> {
        out.writeByte(10);
        end.write(out);
      }
      case SiteLost(String site, List<LostProcess> processes) -> {
        out.writeByte(9);
        out.writeText(site);
        Lists.write(processes, out, LostProcess::write);
      }
      case Founded(long incarnation, int formatLevel, Roster roster) -> {
        out.writeByte(0);
        out.writeLong(incarnation);
        out.writeVarint(formatLevel);
        roster.write(out);
      }
      case RulesChanged(RuleVersion version) -> {
        out.writeByte(version.isAdopted() ? 11 : 1);
        version.write(out);
      }
      case Granted(int partition, long limit) -> write(out, 2, partition, limit);
      case GivenBack(int partition, long limit) -> write(out, 3, partition, limit);
      case Confirmed(int partition, long commands) -> write(out, 4, partition, commands);
      case LossAccepted(int partition, long cut, long stamp, OptionalLong readThrough) -> {
        write(out, readThrough.isPresent() ? 12 : 6, partition, cut);
        out.writeVarint(stamp);
        readThrough.ifPresent(out::writeVarint);
      }
      case Reopened(long stamp, long present) -> {
        out.writeByte(7);
        out.writeVarint(stamp);
        out.writeVarint(present);
      }
      case Inherited(int partition, long limit, ChainMark grant, long cut) -> {
        write(out, 8, partition, limit);
        grant.write(out);
        out.writeVarint(cut);
      }
      case Halted(String reason) -> {
        out.writeByte(5);
        out.writeText(reason);
      }
    }
  }

  private static void write(ByteWriter out, int kind, int partition, long number) {
    out.writeByte(kind);
    out.writeVarint(partition);
    out.writeVarint(number);
  }

  static ControlRecord read(ByteReader in) {
    return switch (in.readByte()) {
      case 0 -> new Founded(in.readLong(), in.readInt(), Roster.read(in));
      case 1 -> new RulesChanged(RuleVersion.read(in));
      case 2 -> new Granted(in.readInt(), in.readAtMost(Epochs.FOREVER));
      case 3 -> new GivenBack(in.readInt(), in.readAtMost(Epochs.FOREVER));
      case 4 -> new Confirmed(in.readInt(), in.readVarint());
      case 5 -> new Halted(in.readText());
      case 6 -> new LossAccepted(in.readInt(), in.readAtMost(Epochs.FOREVER), in.readVarint());
      case 7 -> new Reopened(in.readVarint(), in.readAtMost(Epochs.FOREVER));
      case 8 ->
          new Inherited(
              in.readInt(),
              in.readAtMost(Epochs.FOREVER),
              ChainMark.read(in),
              in.readAtMost(Epochs.FOREVER));
      case 9 -> new SiteLost(in.readText(), Lists.read(in, LostProcess::read));
      case 10 -> new JournalEnded(JournalEnd.read(in));
      case 11 -> new RulesChanged(RuleVersion.read(in).adopted());
      case 12 ->
          new LossAccepted(
              in.readInt(),
              in.readAtMost(Epochs.FOREVER),
              in.readVarint(),
              OptionalLong.of(in.readAtMost(Epochs.FOREVER)));
      case 16 -> new LanesSet((int) in.readZigzag());
      default -> throw in.bad("no record of the control log is of this kind");
    };
  }
}
