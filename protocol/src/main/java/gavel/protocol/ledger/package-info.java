/** Accounts and auctions as a pure function of the commands in the control log. */
package gavel.protocol.ledger;
