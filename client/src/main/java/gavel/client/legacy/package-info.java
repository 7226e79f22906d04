/** Reads what earlier releases stored. Nothing here writes. */
package gavel.client.legacy;
