/** When things fall due: by epoch for instances and obligations, and by the clock for packets. */
package obligo.monitor.time;
