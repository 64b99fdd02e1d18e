/** The commands. */
package obligo.cli;
