/** What a run cost, beside what forwarding its events to one collector would have cost. */
package obligo.cli.report;
