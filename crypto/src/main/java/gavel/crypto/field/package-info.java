/**
 * Arithmetic modulo 2^255 - 19 for {@code gavel.crypto.group}, which is its only user: one field on longs, one on
 * vectors of doubles, and the choice between them.
 */
package gavel.crypto.field;
