/**
 * Runs a workload at full rate through the production monitors, in one process and in virtual time,
 * to count their bytes and to time their work.
 */
package obligo.testbed.load;
