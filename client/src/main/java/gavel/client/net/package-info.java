/** Connections to validators, and what a process remembers of how each has answered. Not for the library's users. */
package gavel.client.net;
