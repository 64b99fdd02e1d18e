/**
 * Reads what the processes use and send: from their own counters, and from the kernel to check
 * those.
 */
package obligo.testbed.bench.gauge;
