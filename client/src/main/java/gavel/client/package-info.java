/** The library for bidders, the exchange, readers and auditors. */
package gavel.client;
