/** The program, and what its commands share. The commands are grouped by who runs them. */
package obligo.cli;
