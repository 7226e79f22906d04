/**
 * The library for traders, the exchange, readers and auditors. This package and {@code trader} have what a program uses, as
 * docs/client.md describes it. The other packages do the work behind them, and any release may change those.
 */
package gavel.client;
