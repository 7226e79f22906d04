/** Messages between processes, over TLS that is pinned both ways. */
package gavel.node.net;
