/** Measures verdict records by themselves, with an oracle in the place of the monitor. */
package obligo.testbed.records;
