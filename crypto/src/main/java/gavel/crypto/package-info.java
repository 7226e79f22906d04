/** Group arithmetic, signatures, TDH2 and key generation, on batches. */
package gavel.crypto;
