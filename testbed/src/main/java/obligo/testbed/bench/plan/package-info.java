/**
 * What a run does, where its nodes run, and when each epoch ends. Every driver reads the same plan.
 */
package obligo.testbed.bench.plan;
