/**
 * Predicts a deployment's traffic, by running its monitors on a sample trace in virtual time over a
 * network that counts bytes. The simulator uses the same network.
 */
package obligo.cli.traffic;
