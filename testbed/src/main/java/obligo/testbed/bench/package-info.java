/**
 * The commands that run a workload against real processes in real time, and check every verdict. A
 * run is {@linkplain obligo.testbed.bench.plan planned}, {@linkplain obligo.testbed.bench.drive
 * driven} on each machine, and {@linkplain obligo.testbed.bench.results added up}. It meets the
 * monitor only as a client.
 */
package obligo.testbed.bench;
