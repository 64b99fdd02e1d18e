/** Workloads, oracles, the simulator and benchmarks. Nothing else depends on it. */
package obligo.testbed;
