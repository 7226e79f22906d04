/** The port for clients: frames, HTTP/2 and HTTP/1.1, and the bounds on what one client can make a process hold. */
package gavel.node.port;
