package obligo.node.deployment;

import com.fasterxml.jackson.annotation.JsonProperty;
import obligo.monitor.Address;
import obligo.monitor.Tuning;

/**
 * What all processes of a deployment share. A file may leave any of them out.
 *
 * @param journalRetentionEpochs how long a journal keeps an epoch that no monitor needs, so that a
 *     batch sent again can be compared with it
 * @param verdictRetentionMib how much of each partition's verdicts is kept; 0 keeps everything
 * @param undeclaredTypes whether events of undeclared types pass as payload
 * @param clientTls whether the HTTP API is served over TLS
 * @param insecure whether it may be served beyond loopback without TLS
 * @param datagrams whether monitors' packets may go by UDP, which costs fewer bytes
 */
public record Settings(
    JournalMode journal,
    long journalRetentionEpochs,
    long verdictRetentionMib,
    boolean undeclaredTypes,
    boolean clientTls,
    boolean insecure,
    boolean datagrams,
    Timetable timetable,
    IngestLimits limits,
    Tuning tuning) {

  public static final Settings DEFAULT =
      new Settings(
          JournalMode.REPLICATED,
          6000,
          0,
          false,
          false,
          false,
          true,
          Timetable.DEFAULT,
          IngestLimits.DEFAULT,
          Tuning.DEFAULT);

  /** What "saved" means. */
  public enum JournalMode {
    @JsonProperty("replicated")
    REPLICATED,
    @JsonProperty("local")
    LOCAL;

    public int seats() {
      return this == REPLICATED ? Address.SEATS : 1;
    }
  }

  public Settings withJournal(JournalMode mode) {
    return new Settings(
        mode,
        journalRetentionEpochs,
        verdictRetentionMib,
        undeclaredTypes,
        clientTls,
        insecure,
        datagrams,
        timetable,
        limits,
        tuning);
  }

  public Settings withUndeclaredTypes(boolean allowed) {
    return new Settings(
        journal,
        journalRetentionEpochs,
        verdictRetentionMib,
        allowed,
        clientTls,
        insecure,
        datagrams,
        timetable,
        limits,
        tuning);
  }

  public Settings withClientTls(boolean on) {
    return new Settings(
        journal,
        journalRetentionEpochs,
        verdictRetentionMib,
        undeclaredTypes,
        on,
        insecure,
        datagrams,
        timetable,
        limits,
        tuning);
  }

  public Settings withInsecure(boolean allowed) {
    return new Settings(
        journal,
        journalRetentionEpochs,
        verdictRetentionMib,
        undeclaredTypes,
        clientTls,
        allowed,
        datagrams,
        timetable,
        limits,
        tuning);
  }

  public Settings withDatagrams(boolean on) {
    return new Settings(
        journal,
        journalRetentionEpochs,
        verdictRetentionMib,
        undeclaredTypes,
        clientTls,
        insecure,
        on,
        timetable,
        limits,
        tuning);
  }

  public Settings withTimetable(Timetable other) {
    return new Settings(
        journal,
        journalRetentionEpochs,
        verdictRetentionMib,
        undeclaredTypes,
        clientTls,
        insecure,
        datagrams,
        other,
        limits,
        tuning);
  }

  public Settings withLimits(IngestLimits other) {
    return new Settings(
        journal,
        journalRetentionEpochs,
        verdictRetentionMib,
        undeclaredTypes,
        clientTls,
        insecure,
        datagrams,
        timetable,
        other,
        tuning);
  }

  public Settings withTuning(Tuning other) {
    return new Settings(
        journal,
        journalRetentionEpochs,
        verdictRetentionMib,
        undeclaredTypes,
        clientTls,
        insecure,
        datagrams,
        timetable,
        limits,
        other);
  }
}
