package obligo.node.deployment;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.function.Consumer;
import obligo.engine.Tuning;
import obligo.model.BadInput;
import obligo.sources.settings.Sources;
import obligo.transport.Address;

/**
 * What all processes of a deployment share. A file may leave any of them out.
 *
 * @param journal {@code LOCAL} saves the journals' copies: at full size on Meridian, all bytes came
 *     to 12.3% of central forwarding, against 120% (journal/delay-tail.md). It is off because one
 *     lost disk then loses acknowledged events, and a node has no stand-in. Turn it on where bytes
 *     are dear and each ledger can send its events again
 * @param journalRetentionEpochs how long a journal keeps an epoch that no monitor needs, so that a
 *     batch sent again can be compared with it
 * @param verdictRetentionMib how much of each partition's verdicts is kept, or {@link
 *     #HALF_THE_DISK}. With 0, the default, everything is kept until the disk is full
 *     (journal/bugs/p54-the-log-filled-its-disk.md)
 * @param verdictRetentionDays verdicts that were logged longer ago are deleted, even if there is
 *     room. With 0 none is, since only an operator knows how long they are needed
 * @param undeclaredTypes whether events of undeclared types pass as payload. That spares a ledger
 *     from filtering its events, a gain that was not measured. It is off because a misspelt type is
 *     then taken for an absence, and no event can be added later (journal/changing-rules.md). Turn
 *     it on if ledgers cannot filter and the events are final
 * @param clientTls whether the HTTP API is served over TLS, which hides tokens and events on their
 *     way. It is off so that {@code curl} needs no certificate on loopback. Turn it on for any
 *     other address, as {@code place} does. Its gain and cost were not measured, and it has no
 *     journal entry
 * @param insecure whether it may be served beyond loopback without TLS, which spares clients the
 *     certificate. That gain was not measured, and has no journal entry. It is off because anybody
 *     on the way could read a token. Turn it on only if something else encrypts the traffic
 * @param datagrams whether monitors' packets may go by UDP, which costs fewer bytes
 * @param incarnation empty, or a random text that {@code restore} has drawn. Processes and data
 *     folders of another are refused
 */
public record Settings(
    JournalMode journal,
    long journalRetentionEpochs,
    long verdictRetentionMib,
    int verdictRetentionDays,
    boolean undeclaredTypes,
    boolean clientTls,
    boolean insecure,
    boolean datagrams,
    Timetable timetable,
    IngestLimits limits,
    Tuning tuning,
    String incarnation) {

  /** As a retention: the replicas of the log on a machine share half of its disk. */
  public static final long HALF_THE_DISK = -1;

  public static final Settings DEFAULT =
      new Settings(
          JournalMode.REPLICATED,
          6000,
          0,
          0,
          false,
          false,
          false,
          true,
          Timetable.DEFAULT,
          IngestLimits.DEFAULT,
          Tuning.DEFAULT,
          "");

  /** What "saved" means. */
  public enum JournalMode {
    @JsonProperty("replicated")
    REPLICATED,
    @JsonProperty("sites")
    SITES,
    @JsonProperty("local")
    LOCAL;

    public int seats() {
      return this == LOCAL ? 1 : Address.REPLICAS;
    }
  }

  /** Throws {@link BadInput} unless a cluster with these settings can have those sources. */
  public void requireFitFor(Sources sources) {
    if (!sources.isEmpty() && journal == JournalMode.LOCAL) {
      throw new BadInput(
          "sources.json needs replicated journals: a writer never sends again what was acknowledged, so a node that had lost its only disk would take its events for absent");
    } else if (!sources.isEmpty() && timetable.originMs() != 0) {
      throw new BadInput(
          "with sources.json, epochs count from 1970: the timetable's origin_ms must be 0");
    }
  }

  /** With three sites, no event is lost with one of them unless the operator chooses that. */
  public static Settings defaultFor(List<Machine> machines) {
    long sites = machines.stream().map(Machine::site).distinct().count();
    return sites < Address.REPLICAS ? DEFAULT : DEFAULT.withJournal(JournalMode.SITES);
  }

  public Settings withJournal(JournalMode mode) {
    return changed(copy -> copy.journal = mode);
  }

  public Settings withVerdictRetentionMib(long mib) {
    return changed(copy -> copy.verdictRetentionMib = mib);
  }

  public Settings withUndeclaredTypes(boolean allowed) {
    return changed(copy -> copy.undeclaredTypes = allowed);
  }

  public Settings withClientTls(boolean on) {
    return changed(copy -> copy.clientTls = on);
  }

  public Settings withInsecure(boolean allowed) {
    return changed(copy -> copy.insecure = allowed);
  }

  public Settings withDatagrams(boolean on) {
    return changed(copy -> copy.datagrams = on);
  }

  public Settings withTimetable(Timetable other) {
    return changed(copy -> copy.timetable = other);
  }

  public Settings withLimits(IngestLimits other) {
    return changed(copy -> copy.limits = other);
  }

  public Settings withTuning(Tuning other) {
    return changed(copy -> copy.tuning = other);
  }

  public Settings withIncarnation(String other) {
    return changed(copy -> copy.incarnation = other);
  }

  private Settings changed(Consumer<Builder> change) {
    var copy = new Builder();
    change.accept(copy);
    return copy.build();
  }

  /** A copy of these settings that can be changed. */
  private final class Builder {
    JournalMode journal = journal();
    long verdictRetentionMib = verdictRetentionMib();
    boolean undeclaredTypes = undeclaredTypes();
    boolean clientTls = clientTls();
    boolean insecure = insecure();
    boolean datagrams = datagrams();
    Timetable timetable = timetable();
    IngestLimits limits = limits();
    Tuning tuning = tuning();

    String incarnation = incarnation();

    Settings build() {
      return new Settings(
          journal,
          journalRetentionEpochs,
          verdictRetentionMib,
          verdictRetentionDays,
          undeclaredTypes,
          clientTls,
          insecure,
          datagrams,
          timetable,
          limits,
          tuning,
          incarnation);
    }
  }
}
