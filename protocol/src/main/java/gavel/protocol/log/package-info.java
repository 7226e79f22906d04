/** The control log's blocks and certificates, and how anyone verifies the ledger from them. */
package gavel.protocol.log;
