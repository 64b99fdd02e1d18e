/** Compares the oracle and the monitors with verdicts that another evaluator has worked out. */
package obligo.testbed.conformance;
