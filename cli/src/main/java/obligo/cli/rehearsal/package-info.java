/**
 * What a process rehearses before its first start: its deployment's rules on a few nodes, and
 * events made up from those rules alone. No I/O.
 */
package obligo.cli.rehearsal;
