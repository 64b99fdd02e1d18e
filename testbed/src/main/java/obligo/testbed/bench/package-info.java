/**
 * Runs a workload against real processes in real time, and checks every verdict. A {@link
 * obligo.testbed.bench.Driver} feeds and checks some machines' nodes and yields a {@link
 * obligo.testbed.bench.Part}; the parts add up to a report. It meets the monitor only as a client.
 */
package obligo.testbed.bench;
