/**
 * The synthetic Meridian: its events, its rules, and an oracle for their verdicts. All of it
 * follows from a {@link obligo.testbed.workload.Sizing}, so machines that share one agree without
 * talking.
 */
package obligo.testbed.workload;
