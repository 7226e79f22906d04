/** Ed25519 signatures over digests. One rule of validity, ZIP-215, holds alone and in batches. */
package gavel.crypto.sign;
