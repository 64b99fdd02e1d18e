/**
 * Replication. A {@code Replica} keeps one seat of a group alive. It runs a {@code Member}, which
 * is one life of a Ratis server, behind a {@code RecoveryBarrier}, and starts another when that
 * fails. Committed commands go to a {@code Machine}, and mean nothing here.
 */
package obligo.storage.raft;
