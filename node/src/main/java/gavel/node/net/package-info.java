/** What the links to peers and the port for clients share: a process's place in its roster, its TLS key and its sockets' settings. */
package gavel.node.net;
