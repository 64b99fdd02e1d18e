/** Adds up the parts of a run, and writes its report. */
package obligo.testbed.bench.results;
