/** The ristretto255 group of RFC 9496, in batches. Start at {@link gavel.crypto.group.Group}. */
package gavel.crypto.group;
