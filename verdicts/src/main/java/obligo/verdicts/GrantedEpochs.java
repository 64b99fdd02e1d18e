package obligo.verdicts;

import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import obligo.control.AcceptedLoss;
import obligo.control.ChainMark;
import obligo.control.ControlAnswer;
import obligo.control.EpochGrant;
import obligo.control.PartitionStanding;
import obligo.control.RuleVersion;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * What a partition's state machine may log: the part of it that follows the control log.
 *
 * <pre>
 * level 1 --Begin--> holds a grant --ExpectChange--> expects one --next grant--> holds a grant
 *                    either of those --is shown to have lost commands--> halted
 *                    any but the first --accepted loss--> holds a grant
 * </pre>
 *
 * A new partition passes through the first state too, with its first command.
 */
final class GrantedEpochs {
  private static final String ADVICE =
      ". It has halted, since it would give verdicts twice or leave some out. Put back its own"
          + " folders, restore every process from the same copy, or run './obligo accept-loss'";

  private final int partition;
  private final RuleVersionLog versions;
  private @Nullable LevelOneReplay levelOne;
  private long commands;
  private ChainMark grant = ChainMark.NONE;
  private long limit;
  private long cut;
  private boolean expectsChange;
  private String haltReason = "";

  GrantedEpochs(int partition, int partitions, RuleVersionLog versions) {
    this.partition = partition;
    this.versions = versions;
    levelOne = new LevelOneReplay(partitions);
  }

  /** Present until the partition is under the control log. */
  Optional<LevelOneReplay> levelOne() {
    return Optional.ofNullable(levelOne);
  }

  /** No owner may declare this epoch yet, since another version may be in force by then. */
  long limit() {
    return levelOne == null ? limit : levelOne.limit(versions.rulebook());
  }

  long cut() {
    return cut;
  }

  boolean holdsAllRecords() {
    return levelOne == null ? hasHalted() : levelOne.holdsAllRecords();
  }

  boolean hasHalted() {
    return !haltReason.isEmpty();
  }

  void begin(long furthest) {
    if (levelOne != null) {
      levelOne = null;
      limit = furthest;
    }
  }

  /** Counts a command whose loss would matter. */
  void count() {
    commands++;
  }

  Message.Standing standing(long furthest) {
    int version = versions.rulebook().version();
    return new Message.Standing(
        new PartitionStanding(
            commands, version, grant, limit, expectsChange, furthest, hasHalted(), cut),
        haltReason);
  }

  void expectChange(Message.ExpectChange asked, long furthest) {
    if (asked.grant().equals(grant) && !expectsChange) {
      expectsChange = true;
      limit = Math.min(limit, Math.max(furthest, asked.reached()) + asked.margin());
    }
  }

  void follow(ControlAnswer.Terms terms, long furthest, Consumer<String> onRejected) {
    EpochGrant offered = terms.grant();
    boolean isNew = offered.mark().index() >= grant.index() && !offered.mark().equals(grant);
    if (terms.confirmed() > commands || (isNew && !offered.follows().equals(grant))) {
      haltBehind("the control log");
      return;
    }
    RuleVersion next = terms.next();
    if (next != null && next.number() == versions.rulebook().version() + 1) {
      if (furthest > next.notice()) {
        halt("has logged epochs without version " + next.number() + " of the rules");
        return;
      }
      versions.add(Message.Version.of(next), onRejected);
    }
    if (!isNew || offered.version() > versions.rulebook().version()) {
      return;
    } else if (!versions.rulebook().has(offered.version(), offered.versionId())) {
      halt("differs from the control log in version " + offered.version() + " of the rules");
      return;
    }
    grant = offered.mark();
    limit = offered.limit();
    expectsChange = false;
  }

  Optional<AcceptedLoss> lossIn(ControlAnswer.Terms terms) {
    return terms.lossNewTo(commands);
  }

  /**
   * Returns whether it has taken the cut, which it does once it has the versions from before that.
   */
  boolean accept(
      AcceptedLoss loss, @Nullable RuleVersion next, long furthest, Consumer<String> onRejected) {
    if (next != null
        && next.number() == versions.rulebook().version() + 1
        && furthest <= next.notice()) {
      versions.add(Message.Version.of(next), onRejected);
    }
    if (furthest > loss.cut()
        || !versions.rulebook().has(loss.grant().version(), loss.grant().versionId())) {
      return false;
    }
    commands = loss.stamp();
    grant = loss.grant().mark();
    cut = loss.cut();
    limit = cut;
    expectsChange = false;
    haltReason = "";
    return true;
  }

  /** At level 1 a partition went on after this, so a replay does. */
  void haltBehind(String witness) {
    if (levelOne == null) {
      halt(
          "lacks what it has confirmed to " + witness + ", so it was lost or put back from a copy");
    }
  }

  void save(ByteWriter out) {
    out.writeBool(levelOne != null);
    if (levelOne != null) {
      levelOne.save(out);
      return;
    }
    out.writeVarint(commands);
    grant.write(out);
    out.writeVarint(limit);
    out.writeBool(expectsChange);
    out.writeText(haltReason);
    out.writeVarint(cut);
  }

  /** Reads a snapshot into one that is new. */
  void load(ByteReader in, boolean isOfLevelOne) {
    if (isOfLevelOne || in.readBool()) {
      Objects.requireNonNull(levelOne).load(in);
      return;
    }
    levelOne = null;
    commands = in.readVarint();
    grant = ChainMark.read(in);
    limit = in.readAtMost(Epochs.FOREVER);
    expectsChange = in.readBool();
    haltReason = in.readText();
    cut = in.readAtMost(Epochs.FOREVER);
  }

  private void halt(String finding) {
    haltReason = "partition " + partition + " of the verdict log " + finding + ADVICE;
  }
}
