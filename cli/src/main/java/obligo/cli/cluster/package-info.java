/** Starts, watches and stops real processes on this machine. */
package obligo.cli.cluster;
