/** The control log, as a Raft group. */
package obligo.storage.control;
