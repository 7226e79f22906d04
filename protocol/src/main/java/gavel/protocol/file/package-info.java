/** JSON, the files that people pass around or keep secret, and the TLS pins that the cluster file holds. */
package gavel.protocol.file;
