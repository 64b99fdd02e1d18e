/** What {@code check --plan} says of rules from their form alone. */
package obligo.cli.plan;
