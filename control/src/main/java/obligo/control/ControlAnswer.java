package obligo.control;

import java.util.Optional;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link PartitionReport}. All that it says stays true, so it may come late, twice,
 * or from a leader that has been deposed.
 */
public sealed interface ControlAnswer {
  /**
   * What a partition is to go by.
   *
   * @param version the newest of the rules
   * @param next the one after the partition's newest, if there is one and it may be sent now
   * @param confirmed how many commands the partition is known to have committed
   * @param announcesChange whether a change of rules waits for the partitions to expect it
   * @param loss the partition's last that was accepted
   */
  record Terms(
      int version,
      @Nullable RuleVersion next,
      EpochGrant grant,
      long confirmed,
      boolean announcesChange,
      Optional<AcceptedLoss> loss)
      implements ControlAnswer {
    public static Terms read(ByteReader in) {
      return new Terms(
          in.readInt(),
          RuleVersion.readOptional(in),
          EpochGrant.read(in),
          in.readAtMost(Long.MAX_VALUE),
          in.readBool(),
          AcceptedLoss.readOptional(in));
    }

    public void write(ByteWriter out) {
      out.writeVarint(version);
      RuleVersion.writeOptional(next, out);
      grant.write(out);
      out.writeVarint(confirmed);
      out.writeBool(announcesChange);
      AcceptedLoss.writeOptional(loss, out);
    }

    /** The loss, if a partition that has applied so many commands has yet to take its cut. */
    public Optional<AcceptedLoss> lossNewTo(long commands) {
      return loss.filter(accepted -> accepted.isNewTo(commands));
    }

    /** Whether a partition of that standing would change by logging these terms, or would halt. */
    public boolean affect(PartitionStanding standing) {
      boolean hasNext = next != null && next.number() == standing.version() + 1;
      Optional<AcceptedLoss> toTake = lossNewTo(standing.commands());
      if (toTake.isPresent()) {
        return hasNext || toTake.get().grant().version() <= standing.version();
      } else if (standing.hasHalted()) {
        return false;
      }
      return confirmed > standing.commands()
          || hasNext
          || (grant.version() <= standing.version()
              && grant.mark().index() >= standing.grant().index()
              && !grant.mark().equals(standing.grant()));
    }
  }

  /**
   * The control log grants nothing now.
   *
   * @param reason for an operator
   * @param wantedVersion the version that a partition should offer if it has it, or 0
   */
  record Refusal(String reason, int wantedVersion) implements ControlAnswer {}

  /** Throws {@link obligo.model.BadInput} if the bytes are no answer. */
  static ControlAnswer parse(byte[] bytes) {
    var in = new ByteReader(bytes);
    ControlAnswer answer =
        in.readBool() ? Terms.read(in) : new Refusal(in.readText(), in.readInt());
    in.expectEnd();
    return answer;
  }

  default byte[] toBytes() {
    var out = new ByteWriter();
    out.writeBool(this instanceof Terms);
    switch (this) {
      case Terms terms -> terms.write(out);
      case Refusal(String reason, int wantedVersion) -> {
        out.writeText(reason);
        out.writeVarint(wantedVersion);
      }
    }
    return out.toByteArray();
  }
}
