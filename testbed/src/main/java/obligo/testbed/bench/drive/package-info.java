/**
 * Feeds some machines' nodes in real time, and yields a {@link obligo.testbed.bench.drive.Part}:
 * what one driver saw of verdicts, processes and the network.
 */
package obligo.testbed.bench.drive;
