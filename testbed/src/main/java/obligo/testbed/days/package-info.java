/** The workload {@code meridian-days}, whose holds stay open for days, and its benchmark. */
package obligo.testbed.days;
