/** Messages between processes, over TLS that is pinned both ways. {@link gavel.node.peer.Network} is the way in. */
package gavel.node.peer;
