/**
 * A trader's day on top of the client: keys, a durable store of bids, and the checks against mistakes. The command line
 * and the desk both use it. Its methods block.
 */
package gavel.client.former;
