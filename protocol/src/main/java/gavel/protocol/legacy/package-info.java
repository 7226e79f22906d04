/**
 * Reads what earlier releases stored. The rules here are frozen: audits and refills must arrive at the very rows that
 * validators once signed.
 */
package gavel.protocol.legacy;
