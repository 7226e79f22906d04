/**
 * Arithmetic modulo 2^255 - 19 for {@code gavel.crypto.group}, which is its only user: one field on longs, one for
 * each of two widths of vector, and the choice between them. {@code ShortHashes} is here too, since it needs the same warming.
 */
package gavel.crypto.field;
