package obligo.node.host;

/** Shows tests of whole servers with which rank a replica would ask for the lease. */
public record LeaseRanks(JournalReplica replica) {
  public long term() {
    return replica.status().term();
  }

  public long rank(long term) {
    return replica.rank(term);
  }
}
