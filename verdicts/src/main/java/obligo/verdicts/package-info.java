/** Which instances are open, and how their verdicts reach the log. No I/O. */
package obligo.verdicts;
