/** Commands that place a deployment on machines, give it its secrets and start its processes. */
package obligo.cli.deploy;
