/**
 * Replication. A {@code Replica} keeps one seat of a group alive. It runs a {@code Member}, which
 * is one life of a Ratis server, behind a {@code Gate}, and starts another when that fails.
 * Committed commands go to a {@code Machine}, and mean nothing here.
 */
package obligo.storage.raft;
