package obligo.control;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;

/** One fact in the control log. {@link ControlState} says when each is legal. */
sealed interface ControlRecord {
  /**
   * The cluster begins to go by its control log. Only the versions of the rules that its partitions
   * had before come earlier.
   *
   * @param incarnation a random number, so that no other control log has the marks that follow
   */
  record Founded(long incarnation, int formatLevel, Roster roster) implements ControlRecord {}

  record RulesChanged(RuleVersion version) implements ControlRecord {}

  /** A partition may log the epochs before the limit: see {@link EpochGrant}. */
  record Granted(int partition, long limit) implements ControlRecord {}

  /** A partition has logged that it will use its last grant only before this epoch. */
  record GivenBack(int partition, long limit) implements ControlRecord {}

  /** A partition has committed so many commands. If it ever has fewer, it has lost some. */
  record Confirmed(int partition, long commands) implements ControlRecord {}

  /** This log has lost records, and takes no more. */
  record Halted(String reason) implements ControlRecord {}

  default void write(ByteWriter out) {
    switch (this) {
      case Founded(long incarnation, int formatLevel, Roster roster) -> {
        out.writeByte(0);
        out.writeLong(incarnation);
        out.writeVarint(formatLevel);
        roster.write(out);
      }
      case RulesChanged(RuleVersion version) -> {
        out.writeByte(1);
        version.write(out);
      }
      case Granted(int partition, long limit) -> write(out, 2, partition, limit);
      case GivenBack(int partition, long limit) -> write(out, 3, partition, limit);
      case Confirmed(int partition, long commands) -> write(out, 4, partition, commands);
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
      default -> throw in.bad("no record of the control log is of this kind");
    };
  }
}
