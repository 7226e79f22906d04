/** The ceremony in which validators make one shared key, with no dealer. Start at {@link gavel.crypto.dkg.Ceremony}. */
package gavel.crypto.dkg;
