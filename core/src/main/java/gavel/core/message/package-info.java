/** Everything that validators send each other. */
package gavel.core.message;
