/** How a cut is divided into chunks, and how anyone verifies what the validators say that each chunk opens to. */
package gavel.protocol.opening;
