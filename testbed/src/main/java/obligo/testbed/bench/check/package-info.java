/**
 * Compares the verdicts that come with the right ones, and times them. It does no I/O, so the
 * simulator uses it too.
 */
package obligo.testbed.bench.check;
