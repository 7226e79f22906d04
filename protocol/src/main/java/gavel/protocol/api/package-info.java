/** The addresses, limits and records of the HTTPS API, for both of its ends. */
package gavel.protocol.api;
