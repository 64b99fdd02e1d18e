/** Progression, obligations and answers. No I/O, threads or clocks. */
package obligo.monitor;
