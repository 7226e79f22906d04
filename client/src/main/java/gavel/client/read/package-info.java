/** What {@link gavel.client.Reader} reads with: an account's entries, balances, the revealed rows and what an audit needs. */
package gavel.client.read;
