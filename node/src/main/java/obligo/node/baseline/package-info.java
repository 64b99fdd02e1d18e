/** Weighs what central forwarding would send, which is what the shares are shares of. */
package obligo.node.baseline;
