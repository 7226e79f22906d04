/** The gavel command. */
package gavel.cli;
