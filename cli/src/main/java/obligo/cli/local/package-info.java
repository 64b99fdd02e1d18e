/** Commands that run a folder on a cluster of processes on this machine. */
package obligo.cli.local;
