/**
 * Arithmetic modulo 2^255 - 19 for {@code gavel.crypto.group}, which is its only user: one field on longs, one for
 * each of two widths of vector, and the choice between them.
 */
package gavel.crypto.field;
