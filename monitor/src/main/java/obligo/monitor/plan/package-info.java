/**
 * Compiles rules into terms for their owners, and probes for their settlers. Every participant
 * makes the same plan from the same rules, so a number is enough to name a probe to another.
 */
package obligo.monitor.plan;
