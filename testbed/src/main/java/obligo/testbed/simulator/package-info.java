/**
 * Runs the production monitors on random rules and traces, under random faults, in virtual time,
 * and audits what they log against the oracle. A seed fixes all of a run.
 */
package obligo.testbed.simulator;
