/** Turns a cut's ciphertexts into verified amounts. Start at {@link gavel.core.opening.Opening}. */
package gavel.core.opening;
