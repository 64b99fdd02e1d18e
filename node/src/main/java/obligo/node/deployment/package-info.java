/** Where everything runs: the deployment file, its checks, and automatic placement. */
package obligo.node.deployment;
